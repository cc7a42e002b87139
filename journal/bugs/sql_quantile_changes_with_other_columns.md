# A quantile changed with the query's other columns

**How it showed.** A p99 of 29 became 1,363 beside a `ROLLUP`.

**Found by** the search for bugs at 665e1bf.

**Cause.** Above the scans DataFusion's t-digest was used.

**Fix.** The broker uses the scans' sketch, also in windows (`sql/src/functions/quantile.rs`).

**Test.** `testing/bugs/repro/sql_quantile_changes_with_other_columns.py` and `crates/sql/tests/sql/cases/comparisons.txt`.

**Cost.** `sql` depends on `scan`. `DISTINCT` in a quantile is refused. Speed was not measured.
