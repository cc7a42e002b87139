# A query that groups by a JSON value is no longer estimated

**How it showed.** `broker_estimate_in_worker_loses_types` got `not_estimable`.

**Found by** a run of all scripts. It came with the fix for [sql_json_one_is_not_one_point_zero](sql_json_one_is_not_one_point_zero.md).

**Cause.** Such a query now groups by an equality key and shows the `MIN` of the values, and no `MIN` is estimated.

**Fix.** Any row of a group has a text for it. So each scan of an estimate computes that `MIN` from the rows that it reads, beside the keys.
`broker_estimate_in_worker_loses_types` groups by the value itself again.

**Test.** `testing/bugs/repro/sql_json_key_is_not_estimated.py`.

**Cost.** An estimate can show `1.0` where the exact answer shows `1`, if the sample lacks the other spelling.
