# Nested choices of JSON_VALUE make a query pass its deadline (open)

**How it showed.** Twelve levels of `COALESCE(.., JSON_VALUE(..)) + 1.0` on one row got a 504 after 5 s, as in 0.3.0. So did eight.

**Found by** the author of a fix to arithmetic on `JSON_VALUE`.

**Cause.** Not looked for.

**Fix.** None was tried, for lack of time. The bug is open.

**Test.** `testing/bugs/repro/sql_nested_json_choices_pass_deadline.py`, which is expected to fail.
