# An independent check of the rules of 0.5

Somebody who wrote none of their code tried to break each new rule on running nodes, and read the tests that were changed or deleted for them. The check took about 40 minutes.
It began on builds of the branches, and SQL's comparisons, the loads under faults and the chosen copies then ran on fa9f09fa. 0.4.1 (51b8b753) made the old data.
The oracles were PostgreSQL 15, DuckDB and 0.4.1. The generators were not kept. Each bug has a script or a case in `testing/bugs`.

## What broke

| What a user sees | Since | Test | State |
|---|---|---|---|
| A grant of `JSON_VALUE(...) <= CLAIM('level')` shows level 5 the rows of level 10 | 0.4.1 or earlier | `access_claim_orders_json_value_as_text` | A new grant is refused. A stored one still compares text |
| `--replace` still hides a later event if the user has exported a count or other rows meanwhile, or if the export ended inside a chunk | The rule | `connect_other_export_ends_the_watch` | Fixed |
| So it does if another replacement brought the row, or the file came from `COPY TO` or a plain query | 0.4.1 or earlier | `connect_correction_hides_unwatched_rows` | Fixed for a replacement, and open for a query |
| Paging by `v > last ORDER BY v` skips rows of a `JSON_VALUE` such as `1a`, `9` and `2b` | The rule | `sql_pages_by_json_value_skip_rows` | Now refused |
| An unchanged table file drops the summary that the finish kept, with no question. An old view then gets `rows_gone` for good | The rule, for `JSON_VALUE` | `upgrade_table_file_drops_kept_summary` | Fixed later: the update must be confirmed |
| Over PostgreSQL's protocol, an epoch's text ends in `.0`, and the `SUM` of a series of integers is divided with a fraction. `DATE_PART($1, t)` fails in asyncpg, and an epoch no longer multiplies an interval | The rule | `clients_postgres_forms_newly_differ` | Fixed |
| `1.250` beside `980` loads as 1.25 from a file of one column, or beside `"19,99"` in a column that is not read | 0.4.1 or earlier | `input_points_are_decimal_without_commas_between_cells` | Fixed later |

The fixes were tried again on a build of their branch, with nine forms of grants, seven sets of ids and the export's script.

These have no script, since a rule or the manual allows them:

- An export of `SELECT *` as a backup, between a correction's export and its load, ends the watch. The late rows are then only in that backup.
- Pandas' `to_csv(decimal=",")` with three decimals and commas between the cells gives a new table 1125 for `"1,125"`, as in 0.4.1.
- CSV without a header still loses its first row in a new table if that row's time is empty and its other cells are words. Periods that were written with `store_schema=False` load as counts.
- As in 0.4.1, asyncpg's `SUM(n) / $1` gives infinity for 0, and its `SUM(CASE ... THEN 1 ELSE 0 END) * $1 / COUNT(*)` keeps a fraction that its literal drops.
- A `numeric` is divided as a long again once it has passed an array or `CREATE TABLE AS`, or is the right side of `INTERSECT` or `EXCEPT`.
- `MAX(COALESCE(JSON_VALUE(...), column))`, and a value that has passed `TRIM` or `UNNEST`, are ordered as text.

## What held

| Rule | What was tried |
|---|---|
| Objects of a folder | Nine kinds of address, with spaces, `%3A`, umlauts and wildcards, each with and without a gone object, on the servers and on the client |
| Exports and replacements | 26 shapes of export and of what follows it. Then three clients corrected hours for 130 s beside a stream, with 21 kills and pauses. 281 replacements went through, 142 were refused and 22 failed. None of 197,212 saved events was lost or doubled |
| Decimal signs, headers and pandas | About 90 loads beside 0.4.1, 68 ways of saving one sheet into a new and a declared table, and one bad object among 150 in a bucket |
| Finer digits | 65 statements, and eight with parameters through asyncpg, psycopg and HTTP. The older version never won |
| Parameters | 482 answers against their literals', with cached plans |
| PostgreSQL's numbers | 249 queries against PostgreSQL and 0.4.1 |
| `JSON_VALUE` | About 100 forms before and after the finish. No view of 0.4.1 changed its answer. Nor did row filters, `where`, `as` or `deleted`, also after an update of the table. Rolled-up days kept their answers under the changelog's spellings |
| Fields that no column takes | A reader under a row filter and a writer cannot see their names. The command escapes control characters in them |
| The console | 18 reloads and departures during an `INSERT`, also with a paused server and a killed broker, and three double clicks. Each stored one row |
| Clustered copies | About 1,200 answers on a declared copy with rounded times, of which about 70 read it, and 544 on a chosen one with exact times, of which 289 planned to. All were DuckDB's, through late events, deletions, and wiped, paused and killed servers. No query under a row filter read the declared copy |

## The changed tests

The scenarios of the 71 deleted scripts are still tried, but for those below. Eight of the new or changed scripts were run on 0.4.1 to their first verdict, and failed there, two of them only by a message's words.
Two more could not tell on that release, and one ran out of time. The 37 scripts on folders were compared with their table by their descriptions only.

| Test | Verdict |
|---|---|
| `connect_decimal_signs` | **Was weaker, and is strengthened.** A refusal of a new table counted whichever column caused it, so those beside `19,99 €` could not fail, and the one beside `"3,17"` passed for another column. The message must now name `x`, and that file is loaded through `baton infer` again |
| `connect_pandas_metadata` | **Was weaker, and is strengthened.** It had lost the load from a bucket, which the servers read |
| `keys_computed_time_drops_microseconds` | Three statements of the deleted scripts had gone, and are back. Many that had to be taken must now be refused, as the rule says |
| `scripts/queries/routes.py` | **Weaker.** A generated query with `EPOCH`, or with `SUM` and a division, now goes through a view in the other dialect, and is skipped if it has parameters. So no generated query tries PostgreSQL's numbers |
| `crates/cli/tests/clients/postgres/dashboards.py` | **Weaker.** Grafana's `$__unixEpochFilter` ends in whole seconds, and the test now adds a fraction that Grafana does not send. The real form no longer covers its last second, so it should need raw rows, and nothing tests it |
| `life_dropped_choice_keeps_erased_value` | As strict, but no longer with the default budget, with which its set-up fails |
| The benchmark's judge | Its four tests have moved with their numbers. Its tolerance for doubles went from 1e-9 to 1e-12 |
| The other cases of SQL and of inference | As strict, given the rules |

## Not checked

The tests of `dedupe`, Iceberg tables, JDBC and psql, unread fields of Avro and Protobuf, the console's other changes, clustered copies of tables with a key, and a chosen copy with rounded times.
Nor was a cluster with nodes of both releases under load. The check under faults was not repeated on the fixes.
