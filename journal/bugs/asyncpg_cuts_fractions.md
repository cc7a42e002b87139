# asyncpg cut 0.5 to 0 beside a long

**How it showed.** `n * $1` and `COUNT(*) * $1` with 0.5 gave 0, and `n >= $1` with 1.5 kept the row of 1. PostgreSQL does the same
with this driver.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** The parameter was described as `int8`, and asyncpg converts whatever it is given to that without a word.

**Fix.** asyncpg, known by how it writes its encoding at startup, is told `numeric`. A whole value is bound as a long and any other
as a double, as its literal would be. If that changes the result's types the statement fails, and is described with those fractions
when the driver prepares it again. Other drivers are still told `int8`, since strictly typed ones send no integer for a `numeric`.
[asyncpg_equality_cuts_fractions](asyncpg_equality_cuts_fractions.md) did the same for equality and lists.

**Test.** `crates/cli/tests/clients/postgres/prepared.py`.

**Cost.** A NumPy integer needs `$1::bigint` in arithmetic and in `<` or `>`. A fraction that changes a result's type costs a second
run, and is an error in a transaction or after `prepare`. Not measured.
