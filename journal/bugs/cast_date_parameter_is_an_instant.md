# A date beside a date that was cast to a time selected another day

**How it showed.** From a machine outside UTC, asyncpg's `CAST(due AS TIMESTAMP) >= $1` with a date left that day out.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** The inference of `front_date_parameter_is_an_instant` did not follow a date through a cast.

**Fix.** A date that is cast to a time stays on the wall clock, so the parameter is a `timestamp`.

**Test.** `crates/cli/tests/clients/postgres/prepared.py`.

**Cost.** asyncpg refuses a time with a zone there, unless the parameter is written `$1::timestamptz`.
