# ROLLUP refused a key that starts with a bracket

**How it showed.** `CUBE((n / 10) * 10)` was a syntax error.

**Found by** an independent test of queries.

**Cause.** The parser takes that bracket for a list of keys.

**Fix.** Such a key gets brackets of its own before it is parsed, also in `GROUPING SETS`.

**Test.** The script of this name.

**Cost.** One pass over the tokens.
