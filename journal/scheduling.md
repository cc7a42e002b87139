# Scheduling scans

A node gets thousands of scans a second that take 20 µs, among a few that take a core for a second. The first must not wait
for the second, and the second must neither starve nor exhaust memory. Figures are from `examples/shapes` on the busy machine
that [kernels.md](kernels.md) describes.

[overload.md](overload.md) has since changed three things below: only refreshes and scans that a summary answers start on the caller, refreshes have threads of their own,
and order and admission are by classes that share the threads.

## Three places to run

- **On the caller.** Handing a scan to a thread and back means two wake-ups, which a scan of 20 µs cannot afford. So `Pool::run` simply starts: it
  prunes each input and folds it at once while the work so far, by a tariff for blocks and rows, stays under 250 µs. There is no
  separate planning pass to pay for. A large column that has not been checked yet is never opened here.
- **Cheap threads**, for the rest of a scan that is estimated at up to 8 ms.
- **Expensive threads**, at a lower priority, for all others and for any that turns out to take longer than 8 ms. Several
  processes share the cores, and only the kernel can make one process's analyst yield to another's dashboard.

The estimate prunes up to 8 inputs, drawn by size, and runs the filter on 4 blocks of each. Bounds alone would not do: on skewed
data `country = x` selects from 0.05% to 14% of the rows. Only the order of work and admission depend on it, never a result.

## Order

Work runs in slices of 1 ms, and is due at its arrival plus four times its cost. Cheapest-first would starve large scans;
round robin would keep every large partial in memory at once. Neither was built.

`shapes DIR 16 8 crowd` times a scan of 1.2 ms, alone and beside 50 clients that each ask for 2.6 million groups, on 8 threads:

| | Median | p99 |
|---|---|---|
| Alone | 2.1 ms | 10.3 ms |
| Beside 50 | 1.6 ms | 10.3 ms |

That is one run, and the p99 is the machine's other load. Of the large scans 65 were answered and 13 refused.

## Lanes

A scan runs in lanes, each with a partial of its own. They claim whole files first, then smaller stretches, and merge in pairs
as they finish. We chose this over partitioning by hash because it needs no second kind of partial.

We guessed that more lanes cost little. With few groups that is so: 16 threads took 212 ms of CPU where one took 214. But each
lane finds the same groups again. With 2.6 million groups, a rule that gave a lane 40 ms of work took **1,363 ms of CPU against
368, and ended hardly sooner** (335 ms). Now a scan gets as many lanes as add about half to its work, but at least one for each
150 ms. Further lanes are queued behind other scans' first, and one that finds nothing left costs nothing.

This is the weak spot: millions of groups do not get much faster with more cores. Partitioning by key would mend that.

## Admission and memory

- A scan is refused at once if the scans that would run before it, those of its cost class and cheaper, would keep the threads
  busy for 250 ms (cheap) or 2 s (expensive). Expensive scans therefore never get a cheap one refused.
- Lanes report their memory after every slice. Over the query's limit or the pool's, they leave one by one and merge, since
  they mostly hold the same groups. Only the last fails: as too large if it alone is over the query's limit, as overloaded if
  others hold the pool. A scan under 4 MiB is never refused for memory. No group is dropped, and nothing spills to disk.
- The limits are not hard: an array doubles before it is counted. [top-n.md](top-n.md) has what a process really holds.
- Dropping the future closes a channel, which lanes see after their slice. A merge of two lanes is not sliced.

## Analysts must yield to upkeep, not the other way round

At first expensive scans ran above seals and jobs, on the reasoning that nobody waits for a job. At 600,000 events/s with
75 analyst queries a second the cores filled up, a merge of 4 million rows took 9.7 s, 73 seals lay unsummarised, and so every
query had more raw rows to read, which filled the cores further. Seals and jobs are bounded by their slots, so they now run above
expensive scans, which are the one kind of work that can be refused.

## When the disk is the limit

With four times as much data as memory, 15 analysts' queries a second kept a disk of 500 MiB/s full, and a quarter of the dashboards' queries were refused
([the setting](measurements/other-schemas.md#cold-data)). Priorities do nothing here, since page faults are served in order. Scans were admitted by a
cost in CPU that was a small part of their time. And the brief work on the caller waited for the disk on the threads that answer pings.

Now each slice notes its major faults. While they wait over 0.7 ms each, the expensive threads are halved, and one comes back after each 100 ms without that
(`pool/disk.rs`). Meanwhile nothing is read on the caller. Three forms, one run each but for the last:

| While the disk is slow | Dashboards' p99 | Their failures, of about 40,000 |
|---|---|---|
| Nothing changes | failing | 6,752 |
| Estimates are scaled by the share of time spent waiting | failing for half a minute | over 1,000 |
| Two scans of over 100 ms for each thread; further ones are refused | 333 ms | 99 |
| **The same at 250 ms, and shorter ones stay on the cheap threads** | 84 and 121 ms | 61, and 34 of 27,000 |

Scaling failed because the scans that read most are not those that cost most: a rare value's rows, found by an index, each take a fault of their own.
Only the time that a scan has really taken tells them apart. In the third form, all that took over 8 ms queued for the one expensive thread.

That did not solve it. A dashboard that needed over 250 ms of cold pages was refused like an analyst, and analysts' pages still pushed dashboards' out of the cache.
[Fetching pages ahead](paged-reads.md) has since replaced the count of faults.
