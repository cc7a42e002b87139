# What a panel costs

**The problem.** A cell is to answer 10,000 queries a second beside a million events, on 35 cores in all. On real machines at 9275d310, 2,500 a second took 31 cores, and 10,000 were refused in part on 93.
This entry follows the cost of the production mix's panels from the dearest cause down. [The manual](../docs/concepts/caching.md) has the rules that came of it.

## Where the cost was

```sh
scripts/python scripts/cost-of-panels target/release/baton --events-per-s 150000 --warmup 130 --by-panel
```

That is one run of 9275d310 on one busy machine, with eight servers, four shards, two ingesters, the built-in log and 600 queries a second. Tenants asked as admins, since replies under a row filter have no `stats`.

| Kind | Share of the queries | Nodes | Pieces | Rows | CPU of its scans, ms | Share of all scans' CPU |
|---|--:|--:|--:|--:|--:|--:|
| Tenants' refreshes | 86% | 1.3 | 3.4 | 31,000 | 0.42 | 52% |
| Of those, the ten largest's | 20% | 1.1 | 1.9 | 87,000 | 0.74 | 21% |
| Tenants' openings | 9% | 2.7 | 23 | 86,000 | 1.1 | 14% |
| Tenants' ad hoc queries | 2% | 3.2 | 28 | 390,000 | 2.4 | 7% |
| The exchange's refreshes and openings | 1.4% | 3.8 | 8 | 1,100,000 | 8.3 | 17% |
| Publishers' refreshes and openings | 1.9% | 4.3 | 11 | 660,000 | 3.6 | 10% |

A query made 2.05 requests. Viewers come in proportion to their tenant's events, so the mean viewer's tenant has 1.4% of the stream. At the cell's rate that is 430,000 rows for a refresh, and 25 million for an opening after half an hour.
The rows are therefore those of a few dozen tenants, and **the same rows are read for the same panel again and again:** for five spans, on six brokers, and for each viewer who has a list of values.

## A masked store to nowhere

In the cell's profile at 10,000 queries a second, `avx512::compress` had 15% of one server's eight cores. The first guess was the staff's filters, which select scattered rows. But under a row filter each batch's codes are
compressed into those not yet known to be short, which are nearly always none. The empty vector has a dangling address, and the kernel still made 64 stores to it with an empty mask. On an EPYC such a store takes **54 ns, against 1.4 ns**
at a mapped address, in a loop of a million. That was 3.4 ns a row for each string column, in every scan of every tenant. No benchmark of an admin's scans could show it. The store is now left out.

## Partials on servers

| Option | Why, or why not |
|---|---|
| Leave it to tuning's summaries | They come minutes late, need a budget for each of 48 panels, and do nothing for live rows |
| Share the newest rows among a broker's windows of one scan | It gains five times at most, and the shared rows need a cell for each late event. Not built |
| Group a broker's window by the listed column, and filter it there | A small tenant's only viewer would pay for all values in every refresh. Not built |
| **Keep the partial of a whole file or live run on its server** | Chosen. Such an input never changes, so nothing is brought up to date. All spans and brokers meet there |

- **Only the second reading keeps anything,** since most scans never come again. It scans the input alone, and requests that come together wait for that one scan. A wave of openings then reads each file about twice for each panel.
- **A list becomes a key.** `country IN (...)` is answered from the partial by `country`. That is done only for a scan of one tenant, since a list that an index serves would otherwise become a scan of all rows.
  It also spares a series limit its rows when its winners change.
- **A run's late rows are left out of its partial,** because each window has another share of them. So is the key that tells a window's parts apart, which is constant for punctual rows.
- A file under a tombstone with a short condition has partials of its own. So the panels that a publisher's deletion has changed read each file twice, and not once for each window.
- A partly covered run is scanned as before. A refresh of 30 s therefore still reads about 4 s of rows, and a window that is refreshed every 2 s gains little.

## The brokers' cache

At 10,000 queries a second, 5,810 of 8,200 counted as openings. The cache had 1,152 MiB for windows, and nothing but its size removed those of viewers who had left. By reading its rule, a new window in a full cache waited in a queue
of 3% of it, which it left long before its first refresh. Now overdue windows go first, and then those that save least for their bytes. Recency was rejected, since in a cycle the oldest window is the next one needed.
The cap on the default is 32 GiB, where it was 1.5. Its share of `--memory` stays a tenth, since a larger one would lower every other budget of a small broker.

## Dense starts

A window whose start has over about 45 rows a second had no cells, and read up to five minutes again in each refresh. It now has cells of a second, ten seconds or a minute, and reads only its *head*, the time before the first of them.
That is still one more request than a rounded window makes. Cells of milliseconds would avoid it, but the largest tenant would have 30,000 of them for each refresh even without a key, which cost more to send and merge than the request.
The benchmark's history is too thin to have such starts, so this is tested in the simulation and has not been timed.

## Late slices

On the cell, slices from a starved ingester reached both holders after their commit. Each holder declined after 50 ms, so 172 scans a second went to the ingesters' tails, which made the slices later still.
Now a broker whose holders have all declined asks them again, and lets them wait up to 2 s. Waiting that long at once would hold up a query whose other holder has the slice. Asking again after pauses would need a typed reason
in each reply, and would wait in vain for ticks that have been dropped. A broker also lets only eight scans fall back at a time. The others ask the holders again twice a second, and wait outside the door's places, which those eight may need.
One may go without a turn if none has begun for 100 ms, since eight can hang. Scans whose holders are both known to be down go to the ingesters without a turn.

## Smaller changes, none of which was timed by itself

- Merging live runs was 17% of the servers' CPU in one profile at 100,000 events a second. Large runs are no longer merged beyond 20 s, which spares the cell the third of three levels.
- A broker planned the tails of all partitions and then swapped them for live pieces. That was 2.4% of its CPU with 16 partitions.
- The key that tells a window's parts apart is settled by the blocks' bounds of time, also under a row filter. Small rounds of a request are merged without a change of threads.

## Measured

**No run on one machine has measured these changes.** Two builds ran side by side once, while 150 threads waited for 32 cores, and both refused nine tenths of their queries. None of their 434 judged answers was wrong.

**One run of the cell shows the mechanisms at work, and no gain.** It had all but the rules for late slices and for tombstones, 1,840 queries a second, analysts, and other changes too, and it met the collapse described above.
So it does not compare with the first. In its untuned first two minutes, tenants' shapes took 5 to 14 ms a query, publishers' 42, and the exchange's joined ones 310. Later, servers made 1,090 partials of runs a second and used 2,900.
They made 516 of files and used only 313, so at that rate of queries **the files' partials saved little.** They should gain with more viewers for each panel, which has not been measured. Brokers had 132,000 windows of 55 KB each.

**At fa8b2660 the cell held 5,000 queries a second beside 75 of analysts,** on 60 cores and with a p99 of about 70 ms, where the first build refused some beside 10. That is one run, with all the other changes together, and far from the aim of 10,000 on 35.
Openings were 13% of the queries. Refreshes' scans took 1.7 ms a query, where they had taken 2.8 at half the rate. A partial of a run was used 3.7 times, and one of a file 1.7 times. At 10,000 a second, 7% were still refused.

The counts are asserted by tests. `crates/server/tests/disk/file_partials.rs` requires that a third viewer with another list reads no row, and gets what a scan gives. In the simulation every server keeps every partial that fits,
half of the brokers in stormy seeds have margins of a dozen cells, and two scripts count the rows that shared runs save and the time that a dense start reads.
The second found that a short edge without rows was taken for an empty hour.

## What is left

- **The staff's panels still ask every shard.** By arithmetic, a second order of the live rows by publisher would save the cell 3.5 cores and cost it 2.5, with 200 MB/s more between machines. Summaries in the digest would serve only the
  exchange's panels, only once tuning has chosen them, and not where late events meet an unrounded start. Neither was built. The aim of one node and 3% of the tail is missed.
- **A window takes 55 KB,** with its parts, their merge, its margin and its result. Nothing has measured which of those is most.
- **Ad hoc queries read all their tenant's raw rows,** and their cost grows with the history. Nothing here helps them.
- **A broker takes about 1 ms for a query, where the aim is 120 µs with the server.** Its profile is flat: system calls have 18%, the operators above the scans 8%, binding the cached plan 5% and merging 5%.
- An opening makes two scans, and its first refresh reads files again for the margin. Reading the margin with the opening would save about 7% of all requests, but needs the tenant's density beforehand.
- After each replacement of the labels, every tenant reads its own again, in one small request. The exchange's joined panels look their labels up, so they read their whole window again, now from shared partials.
- Two seeds of the simulation missed a deadline on a build with these changes, and were read but not mended. In 538001 a query never left its broker, probably for the lock of a window whose holder was reading files that had gone,
  [as once before](live-shards.md#how-it-was-tested). In 1507007 a join in stages waited for 20 s among many others. No live piece was declined around either.
  538001 failed again at e6a77da0, so a query now waits for a window's lock only a quarter of its timeout, and then reads for itself. The seed passes, but **that proves no fix,** since its run differs from the sixth second on.
  The deeper cause remains: queries retried files that had gone for over 5 s, and servers still scanned for queries 18 s after their deadlines.
- A deletion that reaches the tail still sends openings to the ingesters, and one that lists many values keeps its files out of the servers' partials.
