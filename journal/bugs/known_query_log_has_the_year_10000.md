# The query log had the year 10000

**How it showed.** psycopg could not read `sys.query_log`.

**Found by** the independent search for bugs at 92073b48.

**Cause.** An open end of time is the first instant after 9999.

**Fix.** All system tables show it as the last instant of 9999.

**Test.** The script of this name.

**Cost.** Not measured.
