# Nested choices of JSON_VALUE make a query pass its deadline

**How it showed.** Twelve levels of `COALESCE(.., JSON_VALUE(..)) + 1.0` on one row got a 504 after 5 s, as in 0.3.0. So did eight.

**Found by** the author of a fix to arithmetic on `JSON_VALUE`.

**Cause.** DataFusion writes `COALESCE(x, y)` as a `CASE` with `x` twice, and reading its text as a double has that text twice again. So each level
makes the expression four times as large. A profile shows the time in DataFusion's names for all its parts, which it writes out whenever it is asked for a
type. Four levels take 3 s. With `RETURNING DOUBLE`, seven take 2 s. The limit on terms is far above these sizes.

**At first** no fix was built. A scan has no `COALESCE` of its own, which would end the copies. A limit on size times depth would refuse queries that now
succeed with a longer timeout, and there was no time to find a safe one.

**Fix.** A deep nest now uses functions that have their operand once. See [SQL's types](../sql-types.md).

**Test.** `testing/bugs/repro/sql_nested_json_choices_pass_deadline.py`.
