# Sketches of quantiles merge with those of 0.3.0

This is no bug of its own. The script checks that a fix does not break an upgrade.

**Found by** nobody. It was written with the fix for [sql_quantile_lies_outside_the_values](sql_quantile_lies_outside_the_values.md).

**Test.** `testing/bugs/repro/upgrade_quantiles_merge_with_earlier_sketches.py`.
