# Equality of JSON that 0.3.0 stored keeps its meaning

This is no bug of its own. The script checks that a fix does not break an upgrade.

**Found by** nobody. It was written with the fix for [sql_json_one_is_not_one_point_zero](sql_json_one_is_not_one_point_zero.md).

**Test.** `testing/bugs/repro/upgrade_json_equality_keeps_earlier_meaning.py`.
