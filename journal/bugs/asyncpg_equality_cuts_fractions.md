# With asyncpg, `n = $1` with 1.5 matches the row whose n is 1, as it does with PostgreSQL

**Open.** [asyncpg_cuts_fractions](asyncpg_cuts_fractions.md) has what was tried.

**Test.** `testing/bugs/repro/asyncpg_equality_cuts_fractions.py`, which is expected to fail. Its first lines give the promise, the suspected cause and the right behaviour.
