# A whole parameter turned a sum into a double

**How it showed.** With asyncpg, `SUM(id) + $1` and `COALESCE(SUM(id), $1)` with 0 gave 9007199254740992.0 for 9007199254740993.
`COALESCE(HUMAN_READABLE_DECIMAL_FORMAT(SUM(n)), $1)` took no text.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** The fix of `front_date_parameter_is_an_instant` made every parameter beside a sum a `numeric`, which is a double.

**Fix.** Only a factor, a divisor or a compared value is. The others are longs again, and `asyncpg_cuts_fractions` covers their
fractions.

**Test.** `crates/cli/tests/clients/postgres/prepared.py`.

**Cost.** None.
