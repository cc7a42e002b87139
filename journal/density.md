# Density: 600,000 events/s on one machine

## The problem

At 600,000 events/s on 40 partitions with 1% late, 1,500 dashboard queries/s took 11 to 15 cores, which left too few for analysts.
They now take **5.6**, with ingestion, seals, compaction and summaries. Both figures are of one run on a shared 32-vCPU Xeon, hours
apart; [growth.md](measurements/growth.md) has the commands. Our attempt to run the old code again at a third of the
rate was starved of cores and collapsed, so the steps below have no common baseline, and **their gains were not measured apart** unless a number says so.

## A refresh opened hundreds of inputs

A panel is refreshed about every 7 s. That was 7 checkpoints from each of 40 partitions, opened once for the time that the window had gained,
once for late events in the body, and once for those in the edge. Each input costs some microseconds whatever its rows.

| Option | |
|---|---|
| Summaries for each second | Not built. By the design's own counts they have 118% of the raw rows, even with partitions merged. |
| One checkpoint file for all of a node's partitions | Not built. It ties partitions together in the catalog, where they now fail over alone. |
| Bundles beside the merging within each partition | Not built. Every row would be rewritten twice more, and a whole tail would still be 500 inputs. |
| Late rows in batches of their own | Not needed. Rows are sorted by time bucket first, so late ones fill a bundle's first blocks. |
| **Bundles in place of that merging** (474a583) | Chosen. |

A *bundle* is a copy of one round of checkpoints, sorted and indexed together, with a column that says which batch each row came from.
The batches remain, and still decide whether a node has the offsets that are asked for, so rules 3 to 5 did not change. If a query wants
only some of a bundle's batches, it gets a filter on that column. Leaving the filter out fails 40 of 40 simulation seeds.

- Followers bundle too, by leader. Otherwise the first seconds after a failure, and every hedge, would cost the old price.
- A bundle is given up when two thirds of its rows have been dropped. Otherwise one slow partition would keep all its neighbours' rows.
- Bundling first ran at the priority of seals. But when it is starved, queries get dearer and starve it further, so it now runs at full priority.
- The broker joins a partition's "gained time" and "new offsets" into one piece, which saves one of the three passes.

The next profile had 30% of the broker in `Intervals::meets` and `Stretch::touches`: planning followed three pointers for each of 2,400 stretches
or more. A tail now keeps their hulls side by side (6622613), and planning tails was about 8% in the profile after that.

**The tails' memory limit** was 2 GiB, and a leader seals at once from a quarter of it. By our arithmetic this load was above that, so seals
took the newest rows too, and a cached window whose new offsets have been handed off is read again from the start. The default is now 8 GiB.
It is only a limit: all processes together had 7 to 10 GiB of anonymous memory.

## Summaries were built too early, and too often

The list of jobs showed seals of 300,000 rows being summarised alone, then those summaries merged, then the seals merged in threes below them.

1. A new seal now waits up to three minutes to be merged. That left five files of 4 million rows for each wave of 40 seals, each summarised alone.
2. So a home that is merging seals builds no first summary until it has finished, or four files' worth of rows wait. A wave is now one job of
   20 million rows. Neither rule delays a load.

A job tried each level on the raw rows, from coarse to fine, until one failed. It now tries one bucket of a level to see whether it can pay, builds the finest
that can, and each coarser one from the one before. 72.6 million rows of `adx` in four months, on 16 shared cores, one run each:

| | Servers' CPU | From queryable to summarised | Summaries |
|---|---|---|---|
| Before | 121 s | 44 s | 751.8 MB |
| After (7dbb6dc) | 72 s | 15 s | 751.8 MB |

The wall time also gains from threads: a job gets one for each 8 million rows, and a server one slot for each four of its threads. Small jobs keep to
one thread, so that a steady stream does not take the cores from analysts in bursts. One pass for all summaries was not built: unpacking columns
is 11% of a job, and the rest is each summary's own hashing and writing. Clearing fresh pages is 12%, which is still open.

## The built-in log never caught up

Only the full rate showed this. In a mixed run on 16 cores, ingestion fell behind by 3 s at a wave of seals, and by 54 s two and a half minutes later. The log's
node was in the kernel, copying. A file of the log holds a batch of every partition, a reader that had fallen out of the 64 MB cache read the whole file for its
own batch, and the 40 readers had drifted too far apart to share those reads. It now reads only the batch (e1b0ca2). With both ingesters paused for 5 s,
visibility was back under 2 s within 20 s; that run had no analysts.

## Turnover: the burst on the minute

2,000 queries arrive at one instant, half of them first openings. We guessed that refreshes waited behind first openings on the data nodes, and that
moving every window's edge made it worse. The first remedy, letting openings through 16 at a time (`broker/src/miss_throttle.rs`), **changed nothing**.
A profile in steps of 25 ms showed why: the cores were half idle for the first 75 ms, and not one opening was answered for 100 to 160 ms.

Linux doubles a process's table of open files as connections arrive, and in a process with threads each doubling waits for a grace period. That hit the broker
and the driver alike. `baton` now grows the table before it has threads, and the first opening was then answered after 3 ms. The driver's own limit of 900 connections also held the refreshes behind the openings.

Refreshes' p99 at 1,100 queries/s over 50 million rows, on 12 cores of a shared machine. The first two rows are of one burst each, and the last of two. The
first two rows' right column is also of older code:

| | Openings take turns | All at once |
|---|---|---|
| As it was, 900 connections | 296 ms | 350 ms |
| As it was, 4,000 connections | 230 ms | 214 ms |
| The table grown, 4,000 connections | 104 and 116 ms | 245 ms |

So the turns pay only together with that, and the limit of 100 ms is still just missed at this rate. Stricter turns were not tried: a broker that has
just started sees nothing but openings.

The edge's move was left as it is. Without late events it reads nothing from the tails, and the whole burst took about 2 core-seconds, the driver's included.
What remains is that the driver sends the openings first, and the broker must read and plan each before it knows that it can wait.

## Thirty minutes with analysts

With the [sieve](sieve.md) and [tended partials](sliding-windows.md), the mixed load that had collapsed within two minutes held for 27, to a billion rows
([the figures](measurements/growth.md)). Then the cores were full, and in one burst the broker refused dashboards too.

Small scans waited behind large ones and became overdue, and at 128 of those the broker refused all small reads. [overload.md](overload.md) has the proof and the remedy.

To gain the missing tenth of the cores, the cheapest step is probably to let a window start from the cached body of a shorter one with the same scan. Here
all five spans hold the same rows, and each reads them for itself. That would flatter this test more than it would help a table with a dense history.
