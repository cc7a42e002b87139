# A query that groups by a JSON value is no longer estimated (open)

**How it showed.** `broker_estimate_in_worker_loses_types` got `not_estimable`.

**Found by** a run of all scripts. It came with the fix for [sql_json_one_is_not_one_point_zero](sql_json_one_is_not_one_point_zero.md).

**Cause.** Such a query now groups by an equality key and shows the `MIN` of the values, and no `MIN` is estimated.

**Why it stays.** No fix was tried, for lack of time. That fix was kept, since it ended a wrong answer and this is a refusal. The script that showed it
now groups by the value's text, and still requires the type `json`. On 0.3.0 it now fails at its control already. That change has not been checked
independently, and should go with this bug.

**Test.** `testing/bugs/repro/sql_json_key_is_not_estimated.py`, which is expected to fail.

**Cost.** None.
