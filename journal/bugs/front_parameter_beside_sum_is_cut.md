# asyncpg's 0.5 beside a sum became 0

**How it showed.** `SUM(v) * $1` with 0.5 gave 0.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** A sum of longs is a long here and a `numeric` in PostgreSQL. The parameter was described as `int8`, to which asyncpg
cuts a fraction silently.

**Fix.** `sql/src/inference.rs` describes a parameter beside a sum as `numeric`. Beside a plain long it stays `int8`, as in
PostgreSQL.

**Test.** `crates/cli/tests/clients/postgres/prepared.py`.

**Cost.** Arithmetic on a sum and a parameter without a type now gives a double.
