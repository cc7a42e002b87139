# Joins and windows that are large on both sides

**The problem.** Attribution, visits and retention sent every row to one broker, where one core ran DataFusion within `--query-memory`. On 50 million events and
8 cores, 4 of 14 such queries were refused, and the others took 7 times as long as DuckDB.

## The design

| Question | Choice | The others |
|---|---|---|
| What moves rows | The runs of partitioned group-bys, with rows in their chunks. They already spill, have checksums and end with their query | `datafusion-distributed` 4.0 needs DataFusion 55, and would bypass quotas and the accounting of pieces |
| How a server learns its plan | It plans the text again, from a recording of what the broker's worker was told, and compares a fingerprint | `datafusion-proto` needs a codec for each of our 14 kinds of function, and for every later one. Not built |
| Where the plan is cut | While the query runs. A join's smaller side is computed first, so its true size decides whether it is repeated or split, and its keys narrow the other side's scans | Cutting beforehand needs statistics that the catalog lacks |
| When | A scan that would give many rows stops the query on the broker. A cached count decides, so small queries keep their path | By tables' sizes, panels of large tables would have lost their caches |
| Too little memory | A task is killed, and gets four times as much. From half of the server's on, DataFusion spills | Splitting a partition again helps only beyond 256 times the memory, which is more than `--spill-disk`. It would not help a hot key |

**Rows that are made again may differ.** `ROW_NUMBER()` breaks ties by arrival, so the second outcome of a stage can put a row into another partition. A stage
that kept some tasks of the first outcome would lose or double it. Only a scan that is split by stored values is sure to repeat itself. Above anything
else, the reading stage starts afresh. Likewise, a side whose keys have narrowed a scan must come out with the same keys, which a checksum tells.

**`NOT IN`** must know whether the subquery has any row, and any null. Each run copies one row of either kind into all partitions, which changes no other answer.
