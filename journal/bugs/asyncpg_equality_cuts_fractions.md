# With asyncpg, `n = $1` with 1.5 matched the row whose n is 1

**How it showed.** So did `IN` and `= ANY($1)`, and `<>` dropped that row. PostgreSQL does the same with this driver.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** The parameter was described as `int8`, and asyncpg drops the fraction before it sends the value.

**Fix.** asyncpg is told `numeric`, or an array of those, wherever a long is inferred, except in `LIMIT` and `OFFSET`. No other type will
do: `float8` would round large ids. Other drivers are told `int8` as before.

**Test.** `testing/bugs/repro/asyncpg_equality_cuts_fractions.py`, and `crates/cli/tests/clients/postgres/prepared.py`.

**Cost.** asyncpg refuses a NumPy integer for a `numeric`, so such an id needs `int(id)` or `$1::bigint`.
