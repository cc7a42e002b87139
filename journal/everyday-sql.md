# Local times, series, and other SQL that dashboards send

## `AT TIME ZONE`

It [was refused](sql-types.md), because its direction depends on whether its operand has a zone.

| A local time is | Verdict |
|---|---|
| The instant at which the query's zone shows it, with a mark for the direction | Not built. In Berlin, Tokyo's 02:30 would be 03:30 once a year, also to `EXTRACT` |
| A `Midnight` with a time of day | Not built. Hours that are added to one make it an instant, and the next `AT TIME ZONE` would go the wrong way |
| **A type of its own, kept as that time in UTC** | Chosen. Every function of times works on it, by the calendar of UTC |

`TIMESTAMP` still means an instant, as released. Only where it is written inside the operand is it a local time. A bucket of a local time reads
`__time` in buckets of that zone, so summaries serve it: 30 ms of CPU for 16 million rows. A *comparison* of a local time is computed for each row, took 2.3 s, and
limits no interval. It could be turned into a bound, with a day's slack. That was not done.

Offsets are refused, since PostgreSQL reads `'+09:00'` as nine hours west. So is `CET`, which has no summer time there.

## `GENERATE_SERIES`

It is the `UNNEST` of an array, so it needs no operator of its own, and works among the columns and after a table that it reads. An array's mebibyte is its bound.
DataFusion's table function takes only literals, and its own rules of zones. The price is that a series for *each row* runs in tiny batches: a million
rows passed a deadline of 8 s.

The usual join, `__time >= day AND __time < day + INTERVAL '1' DAY`, made a group of every millisecond, and read all history. A constant series is now evaluated
when the query is planned, and gives the scan its window and its buckets. That join of 16 million rows takes 40 ms of CPU.

## Whose functions

| Function | Why it is not DataFusion's |
|---|---|
| `TO_CHAR` | That takes `strftime`'s patterns |
| `CONCAT_WS` | That has no bound on its result |
| `MD5`, `SHA256` | Those bring two more digests, and give types that no scan has |
| The parts of a URL | There are none. The `url` crate refuses relative URLs, and its normal forms could change under stored expressions |

Our functions take a row at a time. Over one column that does not show, since each value is computed once. Otherwise `CONCAT_WS` took 350 ns a row and `MD5` 850, on a machine with
twice as much work as cores.

## Checks

`scripts/check-queries --families everyday` compares with DuckDB, which has no `TO_CHAR` or `WIDTH_BUCKET`. So 2,200 generated expressions were also compared once with
PostgreSQL 15. What differed is `TH` after a fraction of a second or `TZM`, `FM` before `TZM`, and a series of days and hours that meets a repeated hour, of which we take the first.
