# Widened column refuses erasure

**How it showed.** After a column is widened, deletions refuse JSON_VALUE or LOWER of it as "could fail", so nobody can be erased by a widened json
column.

**Found by** a later independent test of the operator's tools.

**Cause.** By reading: a widened column is read as a `CASE` of its stored columns (`DeclaredColumn::value` in crates/types/src/shaping/evolution.rs),
and these calls count as unable to fail only if their argument is one stored column.

**Fix.** The condition of a deletion or a grant is judged again with each widened column as a plain one (crates/sql/src/definitions/widened.rs).
Changing the rule for all calls was rejected, since the flag is part of what a text compiles to, and rolled-up days would no longer find their
summaries.

**Test.** The script of this name.

**Cost.** None.
