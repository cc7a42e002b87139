# Clauses were parsed and dropped

**How it showed.** `ROUND(AVG(x), 2) FILTER (WHERE ...)` averaged all rows.

**Found by** the search for bugs at 665e1bf.

**Cause.** DataFusion does not look at the clauses of a scalar function, nor at several others, such as `CONNECT BY`, a table's hints, or
`DISTINCT` in `CORR`.

**Fix.** `sql/src/parse/syntax.rs` lists the syntax that is allowed and refuses the rest by name. It takes the parser's nodes apart without `..`,
so a new field does not compile until it is handled. An argument that a macro leaves out must be a constant.

**Test.** `testing/bugs/cases/sql_filter_on_a_function_ignored.yaml` and `crates/sql/tests/sql/cases/syntax.txt`.

**Cost.** New refusals, which sql.md lists.
