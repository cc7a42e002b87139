# Finishing the upgrade changed a column's values under a row filter

**How it showed.** A grant hid the rows with `v <> '5'`. The finish turned `5` into `5.0`, and the same grant, given again, showed them.

**Found by** a review of [the fix for twice widened columns](upgrade_twice_widened_values_differ.md), which caused it.

**Cause.** A widening is refused while a row filter reads the column, and the change at the finish had no such check.

**Fix.** A column that a row filter reads keeps its values. Refusing the finish instead would have had the operator revoke the grant and
give it again, with the same result as the bug.

**Test.** The script, and `such_a_column_keeps_its_values_if_a_row_filter_reads_it`.

**Cost.** Such a column goes on giving both `5` and `5.0`, [as one that rolled-up days use](upgrade_rolled_up_twice_widened_values_differ.md).
