# Widened column refuses erasure

**How it showed.** After a column is widened, deletions refuse JSON_VALUE or LOWER of it as "could fail", so nobody can be erased by a widened json
column.

**Found by** a later independent test of the operator's tools.

**Cause.** By reading: a widened column is read as a `CASE` of its stored columns (`DeclaredColumn::value` in crates/types/src/shaping/evolution.rs),
and these calls count as unable to fail only if their argument is one stored column.

**Fix.** Open. No fix has been tried yet.

**Test.** The script of this name, which is expected to fail.

**Cost.** None so far.
