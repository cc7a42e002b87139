# The plan cache changed answers

**How it showed.** `TO_TIMESTAMP(?)` of a time as text matched no row, but only with the cache.

**Found by** the search for bugs at 665e1bf.

**Cause.** Some rewrites look at a literal, and a cached plan has a placeholder in its place.

**Fix.** `TO_TIMESTAMP` treats both alike. A parameter other than a time is a placeholder only in `WHERE`, and not inside `COALESCE` and its
like. Elsewhere its value is part of the cache's key.

**Test.** `testing/bugs/repro/sql_plan_cache_changes_answer.py` and `crates/sql/tests/sql/engine.rs`.

**Cost.** A statement with a parameter in a join's `ON` is planned once for each value.
