# Streamed results

**The problem.** A result was built on the broker before its first row was sent, so 10 million rows failed for PostgreSQL's clients. `baton export` could already
read any number, in [rounds under a lease](long-queries.md). The aim: 100 million rows to a cursor, `COPY` and ADBC in bounded memory, as fast as an export.

**When to stream.** A lease costs a commit, which a dashboard's query must not pay, and a client does not say how much it expects. So a query first runs as usual,
with 32 MiB for each node's rows. If that is too little, it takes a lease and starts again as a stream. No row has been sent by then, so all come from one version.
Always leasing, and probing with a `LIMIT`, would both have taxed small queries, and were not built. `CREATE TABLE ... AS` and `INSERT` read the same stream.

**A wrong guess.** Rounds cut a large file by time. A table that was created without times has all its rows in one millisecond, and could not be streamed.
A piece can now name a range of blocks.

## Measured

`scripts/time-streams --rows 100000000`: six columns, with the clients on the cluster's machine. Two runs of each way, and one of the last. The machine was
overloaded with other work, so the CPU time says more than the seconds do.

| | Seconds | The cluster's CPU seconds | The broker's peak, MiB |
|---|---|---|---|
| `baton export` to Parquet | 49, 42 | 28, 26 | 281, 319 |
| Binary `COPY` | 24, 41 | 28, 32 | 289, 323 |
| `COPY` as CSV | 46, 53 | 58, 55 | 287, 328 |
| A cursor, 100,000 rows a `FETCH` | 64, 55 | 57, 53 | 323, 320 |
| ADBC | 59, 105 | 30, 36 | 321, 320 |
| `CREATE TABLE ... AS` | 49 | 41 | 410 |

Memory is no higher than with 10 million rows. Only binary `COPY` meets the aim for speed. Text takes twice the CPU, and one thread encodes a connection's rows.
ADBC receives the same binary `COPY`, so the rest of its time is the client's.

A broker of 8 GiB took 16 streams whose clients stopped reading, refused the next, and still answered small queries. After ten minutes each of those
clients got an error, and 16 new streams could start.

## Joins in shares lost

24b06c36 streams a join to a small table by running it once for each share of the large one. Against [joins on the servers](large-joins.md), for a table created
from 20 million rows joined to 828, in three alternating runs:

| | Seconds | CPU seconds |
|---|---|---|
| On the servers | 8.9 to 9.6 | 25.5 to 26.2 |
| In shares | 7.7 to 8.9 | 14.0 to 18.4 |

Shares were cheaper, but only serve small sides, lose the filters that a join's keys give, and were a second way to run a join.
