"""Interprets the output of a case that is expected to fail."""

import re

ERROR = "error"
EXPECTED_FAILURE = "expected failure"
RESULTS = {"FAIL": EXPECTED_FAILURE, "PASS": "unexpected pass", "NOT_EXERCISED": "skipped"}


def classify_output(output: str, case_name: str, failure_pattern: str = "") -> str:
    r"""Only a failed assertion that matches failure_pattern is an expected failure. An exception, a timeout or a missing case is an error.

    >>> classify_output("x: title\nFAIL x (3 s): expected 1, got 2", "x", "got 2")
    'expected failure'
    >>> classify_output("FAIL x (3 s): rowship cluster up exited with 1", "x", "got 2")
    'other failure'
    >>> classify_output("PASS x (3 s): None", "x")
    'unexpected pass'
    >>> [classify_output(output, "x") for output in ("ERROR x (3 s): KeyError", "x: title", "FAIL y (3 s): other", "")]
    ['error', 'error', 'error', 'error']
    """
    last_line = (output.splitlines() or [""])[-1]
    result = next((result for verdict, result in RESULTS.items() if last_line.startswith(f"{verdict} {case_name} (")), ERROR)
    return "other failure" if result == EXPECTED_FAILURE and not re.search(failure_pattern, last_line) else result
