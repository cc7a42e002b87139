# One quoted number made text of a CASE or a UNION

**How it showed.** `MAX(CASE WHEN paid THEN n ELSE '0' END)` of 9 and 100 was 9, and so it was with a string parameter, and in a `UNION`.

**Found by** a tester of the grammar.

**Cause.** DataFusion's common type of a number and a string is the string, even if that is a literal.

**Fix.** `crates/sql/src/conversions.rs` reads such literals as numbers while the `CASE` is planned, if no other result is a string. DataFusion
offers no such moment for a `UNION`, so that is refused.

**Test.** `testing/bugs/cases/sql_quoted_number_makes_case_text.yaml` and `crates/sql/tests/sql/cases/nested.txt`.

**Cost.** A parameter that is a result of a `CASE` is part of the plan cache's key. Stored expressions keep their meaning. An earlier release's
summary of such a `CASE` holds text, so on rolled-up days an aggregate of it gets `rows_gone`. A computed string column with such a text needs a `CAST` at
its table's next update.
