# `HAVING` over more groups than fit in memory

*The passes described here have since been replaced by [one partitioned pass](many-groups.md). Their code is in 465df4a.*

**The problem.** Only a top-N or a COUNT(DISTINCT) could be [split](top-n.md). `HAVING` runs at the broker, above a scan of all the groups, so
`GROUP BY user HAVING COUNT(*) > 100` was refused however few users passed. The [audit](audit.md) failed on four such queries; its form is
`HAVING COUNT(*) >= 2 ORDER BY ... LIMIT n`, where millions may pass and only the limit makes the result small.

## Options

Only the third was built. The others were dropped on paper.

1. **A `HAVING` in the `Scan`.** It needs a second evaluator of filters, over finished groups, and a change to the wire format. The sieve and the
   cache would have to know of it. It serves only the conditions that a scan can express.
2. **A hint beside the scan**: DataFusion's own condition and order, compiled and applied to each share. That serves any expression, but needs
   a matcher for the shapes above a scan, and would run a client's expressions outside the engine's deep stacks and memory pool.
3. **The scan as a stream.** The plan stays as it is. If a scan of groups is too large, its table is a channel, and each finished share of the keys is sent
   through it (`sql/src/run/shares.rs`, `split::stream`). The operators keep what they keep, within `--query-memory`.

The third knows nothing of `HAVING`. So it cannot get nulls wrong, a query that fits takes the same path as before, and other shapes come free:
an order by a computed value, a histogram of counts, a key such as `SUBSTRING(name, 1, 2)`. A `LIMIT` without an order stops the passes early.

Every share is read through the query's one pinned version, without the same missing time. A share that lacks data fails the scan, and the whole query is asked
again without that time, as ever. The channel ends alike after success and failure, so the engine waits for the scan's own outcome as well as for the rows.

## Figures

45 million rows with 30 million users, scattered over 8 segments, in `baton up` with its defaults (two servers) on 8 cores of a busy machine. Single runs, in this order.
Memory is peak anonymous RSS, sampled every 5 ms, with what the process kept from the queries before. Before the change the first query was refused, for both keys.

| Query | Long key | String key |
|---|---|---|
| `HAVING COUNT(*) > 100` (1,000 pass) | 1.6 s | 3.4 s |
| `HAVING COUNT(*) > 1` (11.8 million pass), top 100 by a sum | 1.9 s | 3.6 s |
| Top 100 by `SUM(v) / COUNT(*)` | 2.8 s | 4.2 s |
| How many users have each count | 1.6 s | 3.9 s |
| `HAVING COUNT(*) > 0`: refused after | 1.8 s | 3.5 s |

A server peaked at 682 MiB, and the broker at 259 MiB, or 957 MiB for the refusals. The number of survivors, the three largest sums and the first counts of the
histogram were those that NumPy gave. The generated SQL tests now ask every query in shares too, and the end-to-end tests compare some with SQLite.

**A wrong guess.** We took it that DataFusion's pool bounds whatever its operators keep. Sorts, joins and aggregates were refused cleanly, but a window
reserves nothing: `SUM(s) OVER ()` took the broker to 2,723 MiB. Its input is now counted (`sql/src/run/windows.rs`), and that query is refused at 764 MiB.

## Waiting for a turn

A broker runs two split scans at once, and refused a third even when all else was idle. Now six more wait, in order. One that waits has given back the
memory of its first attempt. It waits for at most half of its remaining time and is then refused as overload: a later turn would
likely be spent on a query that times out. Twelve of the first query, sent at once, were all answered in 2.3 to 11.4 s; a server peaked at 813 MiB.

## Under faults

On 4caf541, `testing/audit/run --seed 204 --etcd --bulk 4500000 --small-memory 32MiB --change-gap 20 --pace 0.6` passed at its first try: 30 minutes, 820 faults, 164,928 right answers.
Of those 2,821 had `HAVING`, and none with it was refused as too large. The small broker read over 25 million rows for 20 of them, so those took several passes; one was a partial answer.
Ten other queries were refused, all a top 100 of 193,000 skewed keys by 4.3 million distinct values. We suspect that the heaviest key's values do not fit in a share of 8 MiB.

## Limits

- One scan of a query may come in shares. Two could each hold a turn that the other's reader waits for.
- A join keeps its first table, and the size of a stream is not known, so the large side must be written second.
- The whole scan is still tried first, every group still crosses the network to one broker, and the sieve does not help.
- A query that waits still holds the results of its other scans, if it has any.
