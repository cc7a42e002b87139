# A date parameter selected another day

**How it showed.** From a machine outside UTC, asyncpg's `day = $1` matched nothing. So did JDBC's `setDate` with a calendar of
another zone.

**Found by** the search for bugs at 665e1bf.

**Cause.** To DataFusion a date is a timestamp, so the parameter was described as `timestamptz`, and an offset in its text was
obeyed.

**Fix.** `sql/src/inference.rs` follows dates through the plan, and gives PostgreSQL's type to a parameter beside one. Of a
`date`'s text only the day counts.

**Test.** The script, `crates/cli/tests/clients/postgres/prepared.py` and `crates/cli/tests/clients/JdbcPrepared.java`.

**Cost.** As in PostgreSQL, a time of day that is sent without a type beside a date is dropped.
