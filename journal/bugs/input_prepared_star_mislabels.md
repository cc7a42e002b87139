# A prepared `SELECT *` gave values under other names

**How it showed.** After columns were reordered, or one was dropped and one added, asyncpg showed `cost` as `clicks`.

**Found by** the search for bugs at 665e1bf.

**Cause.** Only the types were compared with the description.

**Fix.** The names are compared too, by the check of `front_jdbc_reads_double_as_long`.

**Test.** The script, and `crates/cli/tests/clients/postgres/prepared.py`.

**Cost.** The same error 0A000.
