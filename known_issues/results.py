"""Interprets the output of a case that is expected to fail."""

ERROR = "error"
RESULTS = {"FAIL": "expected failure", "PASS": "unexpected pass", "NOT_EXERCISED": "skipped"}


def classify_output(output, case_name):
    """Only a failed assertion is an expected failure. An exception, a timeout or a missing case is an error.

    >>> classify_output("x: title\\nFAIL x (3 s): expected 1, got 2", "x")
    'expected failure'
    >>> classify_output("PASS x (3 s): None", "x")
    'unexpected pass'
    >>> [classify_output(output, "x") for output in ("ERROR x (3 s): KeyError", "x: title", "FAIL y (3 s): other", "")]
    ['error', 'error', 'error', 'error']
    """
    last_line = (output.splitlines() or [""])[-1]
    return next((result for verdict, result in RESULTS.items() if last_line.startswith(f"{verdict} {case_name} (")), ERROR)
