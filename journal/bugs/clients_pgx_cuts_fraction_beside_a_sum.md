# pgx cut a fraction beside a sum

**How it showed.** `SUM(n) + $1` with 0.5 added 0.

**Found by** an independent test of the clients.

**Cause.** The parameter was described as `int8`, where PostgreSQL says `numeric`.

**Fix.** Every driver is now told `numeric` there, as asyncpg was.

**Test.** The script of this name.

**Cost.** Not measured.
