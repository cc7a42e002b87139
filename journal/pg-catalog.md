# PostgreSQL's catalog

**The problem.** The first version recognised the listing queries of `psql` and the JDBC driver by their result's columns
([clients.md](clients.md)). A newcomer's trial showed what that was worth. SQLAlchemy could not connect, so neither could `pandas.read_sql`.
ADBC, `\d TABLE` and Grafana's pickers failed, and so did `getTables` from JDBC 42.7.15, which words its query differently than 42.7.8.

The tables are the easy part. The tools ask them in a dialect that our SQL lacks: correlated subqueries in the list of columns, `ARRAY(SELECT ...)`,
recursive queries, functions that return sets, casts to `regclass`, names that fold to lower case, and result types such as `oid` and `int2[]`.

## Options

Only the last was built. The others were judged from their source and from what they would have to do.

| | For | Against |
|---|---|---|
| The crate `datafusion-pg-catalog` 0.19, which `datafusion-postgres` uses | It is maintained, and has the tables | It needs DataFusion 55 with its default features, and we use 56, so we would build DataFusion twice. It also matches text, which is what we wanted to be rid of: seven queries that DataFusion cannot plan, three of them from `\d`, are swapped for stand-ins |
| Our own tables in our own DataFusion | One engine, and the catalog could be joined with users' tables | The same limits of the planner, and a second set of rules for names, nulls and types inside the one that users' queries depend on |
| A real PostgreSQL beside the broker | The exact dialect | Baton would no longer be one binary, and each user's view would have to be kept in step |
| **Translate the query for SQLite** | SQLite runs correlated and recursive subqueries as they are. It is 3 MB of library | We own a translator and the tables' contents, about 2,100 lines |

## The design

`crates/pg-catalog` parses a query with `sqlparser`, gives each value its PostgreSQL type, and writes new SQL from the tree. None of the client's
names reach SQLite, so nothing else of SQLite's can be reached, and syntax that is not handled is refused instead of getting SQLite's meaning.

Each query gets a database of its own, in memory, with only the catalog tables that it names. They are filled from the query's snapshot, which
already hides what the user may not read, so there is no second place that applies grants and nothing to keep up to date. A table's `oid` is a hash of its name:
it is the same on every broker, and says nothing about hidden tables.

A recursive query can run for ever and a sort can take all memory, so all this happens in the SQL worker process, which is killed at the query's limits
([runaway-queries.md](runaway-queries.md)). `test_a_runaway_query_of_the_catalog_is_stopped` tries both.

Making a database for each query is cheap enough. On the demo, with the machine busy, the median of 41 runs under `psql`'s `\timing` was 0.5 ms for
`SELECT pg_advisory_unlock_all()`, which asyncpg's pool sends at each release, and 2.9 ms for counting `information_schema.columns`.

The price is that a query reads either the catalog or users' tables, never both. No tested tool needs both.

## Lists as parameters

`site = ANY($1)` could have been given to the engine as an array. It is written out as `IN ($1, $2, ...)` instead, because that form already prunes files,
uses indexes and has its plan cached.

A driver may also send a list as the string `'{a,b}'`. Our SQL, like Druid's, takes a string for an array of one element, so `sizes = '{}'::bigint[]`
silently matched nothing. The drivers' tests found that. Such a literal is now read as an array wherever only an array makes sense, and the plan cache does not lift it out.

## The tools' buckets and windows

Fifty spellings from Grafana's macros, Superset's time grains, Metabase's driver and hand-written SQL were tried with `EXPLAIN ANALYZE`, in UTC and in Berlin's zone, on a demo of
three million rows with one summary. Most read what `TIME_FLOOR` reads: 36,000 raw rows at the edges and 20,000 of the summary. These did not:

| Spelling | Before | Now |
|---|---|---|
| Superset's windows, `TO_TIMESTAMP('...', 'YYYY-MM-DD HH24:MI:SS.US')` | Refused, so no chart with a time range worked | A window |
| Metabase's week from Sunday, `DATE_TRUNC('week', __time + INTERVAL '1 day')`, outside UTC | 1.4 million raw rows | Summaries of hours, or of minutes in a zone such as India's |
| `EXTRACT(EPOCH FROM __time) * 1000`, divided as a key | 1.4 million raw rows | Summaries |
| The same, compared with Grafana's `$__from` | All 3 million rows | A window |

`crates/cli/tests/clients/postgres/dashboards.py` checks that these and the other usual forms read no raw file, give the right answer, and are then cached.
Buckets shorter than a minute still read raw rows, as they do with `TIME_FLOOR`. `AT TIME ZONE`, `TO_CHAR` and `CURRENT_DATE - 10` are still refused.
