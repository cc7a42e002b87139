# A parameter in a CASE was taken for text

**How it showed.** asyncpg could not send a number for `ELSE $1`, `$1 IN (...)` or `$1 BETWEEN a AND b`.

**Found by** an independent test of the clients and connectors.

**Cause.** Neither DataFusion nor Baton inferred a type there.

**Fix.** A parameter among values of one type takes theirs. In a `UNION`, `VALUES` and `ARRAY` it still needs a cast.

**Test.** The script of this name.

**Cost.** None.
