# An earlier summary of `n * '2.5'` could not be read

**How it showed.** After an upgrade, a summary of 0.3.0 with `SUM(n * '2.5')` gave `rows_gone` for its own text. So did a product of another type whose columns
were written with their table, as in `t.j`.

**Found by** an attack on the fix for `sql_string_beside_long_loses_its_fraction`.

**Cause.** The text kept its type, so it was left to a translation. But a constant that fails stays out of the scan, and so there was nothing to translate.
Texts were compared with their columns' tables.

**Fix.** Such a constant [is cut again](sql_string_beside_long_loses_its_fraction.md). In a query of one table, `crates/sql/src/earlier_text.rs` disregards that table's name
before a column.

**Test.** `testing/bugs/repro/upgrade_summary_with_quoted_fraction_unreadable.py` and `crates/sql/tests/sql/engine.rs`.

**Cost.** In a query of several tables, the columns of such a text must be written without their table.

**Later.** The planner no longer knows earlier releases: see [one text has one meaning](../one-meaning.md). `_kept.py` checks this bug's texts.
