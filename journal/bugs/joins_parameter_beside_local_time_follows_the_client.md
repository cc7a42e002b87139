# A parameter beside a local time followed the client's zone

**How it showed.** With asyncpg, `__time AT TIME ZONE 'Asia/Tokyo' >= $1` counted other rows on another machine.

**Found by** the independent search for bugs at 92073b48.

**Cause.** It was described as `timestamptz`.

**Fix.** It is a `timestamp`.

**Test.** The script of this name, and `drivers_parameters_agree_with_postgresql`.

**Cost.** Not measured.
