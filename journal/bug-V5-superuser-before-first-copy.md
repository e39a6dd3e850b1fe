# V5: a superuser counts no rows before a first copy (open)

**Attempt.** `rowship.refuse_query_before_first_copy` admitted a superuser only under the `application_name` of Rowship, `pg_dump` or `pg_restore`. A superuser's `count(*)` then failed with `55000`.

**Why it was not kept.** `FirstCopyIT.superuserNeverReadsEmptyAndThenFullTable` depends on such reads, and other tests may too. There was no time to run the whole suite and to replace those tests.
