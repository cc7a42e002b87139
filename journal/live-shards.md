# Live shards: the side that reads

## The problem

A tenant's refresh under a row filter asked every ingester, and its broker walked every checkpoint since the last refresh. That took 0.85 ms of CPU with 16 partitions
on one ingester, and 6.8 ms with 1,000 on four. Only a mirror kept it level, and for that each broker copied the whole stream: 29 MB/s each at 600,000 events a second.

[Ticks](ticks.md) give the newest rows one number and divide them by tenant. This entry is about how servers hold them, and how brokers read them without mirrors,
families, a history of commits, background refreshes or prefetching, which [have been deleted](#the-default-and-what-went-with-it).

## What was built, and what else was considered

**Holding.** A slice is a *hole* from the moment at which a commit lists it, until bytes with that checksum have come. Runs are merged in eights, and each row is labelled with its tick.

| Question | Chosen | Not chosen |
|---|---|---|
| A slice comes late | It is a run of its own, and is merged with later ones. Runs may overlap, and each lists its ticks | Runs of consecutive ticks only. One hole would then stop all merges across it |
| The order within a run | By tenant, with no buckets of time | The usual buckets. Each row that is days late would get its own, away from its tenant's |
| A restarted holder | It fetches what ingesters still have, which is ten seconds. Its partner answers for older ticks | Copying the partner's runs. No commit lists their checksums |
| Too little memory | The largest shard drops its oldest run, and declines those ticks | Slowing ingestion, which a cache must not do |

These were decided by reasoning, and the alternatives were not built.

**Falling back.** A tail has the rows of all shards, so one lost shard among several cannot be replaced by tails without counting rows twice. And a range of ticks that has been handed
off cannot be read from tails at all. So the broker drops the whole read and plans again without live pieces. It does so as soon as no holder is left to ask, and does not wait for a silent one.

**Knowing that a window is still right.** A broker's history of commits answered that by walking them. Now the catalog keeps, in 64 steps of time, the last version that appended to each.
The first rule for joining steps took the neighbours whose ages were most alike. Its test failed: beside a week of late events, a quiet year took in one younger neighbour after another, until it seemed
to change all the time. The loss is now weighted by the square root of the step's length.

**Late events.** A window has three parts, and with 1% of events up to a week late, each of them may have changed at each refresh. That would be three requests. So one scan has the time as a further key,
and the broker divides its groups among the parts. A message that carries three scans was not built, since the holder would still open its runs three times.

**The sliding start.** Margins replace prefetching. Any late event used to void a margin for good. Now an edge is made from the margin at the margin's own version, and catches up like any partial.

## What it costs

All figures are from one machine whose 32 cores had 70 to 120 threads waiting, so they are high, and waits mean little. The crates on the path had opt-level 3. Both paths ran in the same binary.

`scripts/time-live-shards` refreshes 1,500 panels of 60 tenants under row filters, after 12 s of 8,000 events a second, without mirrors. Every answer was checked. These are medians of three rounds, in µs of CPU.
The two paths ran one after the other, once each.

| Partitions; ingesters | Path | In all | Best; worst round | Broker | Ingesters | Servers |
|---|---|--:|--:|--:|--:|--:|
| 16; 1 | Tails | 854 | 667; 862 | 548 | 292 | 3 |
| 16; 1 | Live shards | 781 | 627; 820 | 505 | 14 | 252 |
| 1,000; 4 | Tails | 6,805 | 1,274; 7,108 | 2,151 | 4,414 | 88 |
| 1,000; 4 | Live shards | **776** | -270; 984 | 476 | -11 | 284 |

What the idle cluster takes in the next second is subtracted, and a seal in that second makes a round too low, or even negative. **The ratio is 1.0, where the aim was 1.3. The aim of 0.6 ms is missed** on this machine.
Two thirds are the broker's, and were not profiled. Sixteen ingesters were not run.

With a running stream of which 1% is late, 40 partitions on four ingesters, and 400 refreshes a second under row filters (`baton bench run`), the two paths ran once, side by side:

| | Tails, without mirrors | Live shards |
|---|--:|--:|
| Cores, with the stream: broker; ingesters; servers | 0.35; 0.47; 0.03 | 0.26; 0.23; 0.12 |
| Median; p99 in ms | 99; 523 | 24; 165 |
| Windows that were partly read again, of 18,000 refreshes | 59 | 361 |

**An admin's refresh is dearer without its family.** `scripts/time-refreshes` with 40 partitions, 20,000 events and 1,000 refreshes a second gave 414 µs with families in one run, and 474, 560 and 562 with live shards.
Its median wait rose from 2 ms to between 14 and 45, since it now asks a node, and on that machine threads queued four to six times as long as they ran. No piece was declined in the run whose metrics were read.

## How it was tested

`testing/sim/src/live_scripts.rs` requires one request for a tenant's refresh, with late events in all parts, and that its bytes grow by at most a tenth when the stream grows tenfold. Another script pauses, cuts off and kills holders.
Ten bugs were planted, for the holder's three rules, its spans, the choice of shards, the fallback, deletions, late events and margins. Each was caught within three seeds. They were compiled into one build, each behind a variable,
and `scripts/plant-bugs` has the same edits. That a slice needs its listed checksum has only a unit test, since no ingester gives two slices one id. One short audit with `--live-shards`, estimates and erasures passed.

That script failed when it met [the overlapped pin](quorum-pins.md). A tick that is committed during the pin makes the refresh begin again, and ask its holder once more. In ten seeds, that happened to between none and five of 80 refreshes,
and no other refresh made a second request. Not guessing for such tables would add a round trip to every refresh, so the script now counts requests for each version that a refresh began on.

At 52d47476, seed 538001 missed a deadline of 2 s, 15 s after its faults. It has 24 partitions, cold rows and two servers, of which one still had read-throughs that timed out. The query waited 1.7 s before its first request,
probably for its window's lock, and then read small files. That looks like [the late answers](fresh-seeds.md#late-answers-and-events) of other such seeds, but it was not proved, and nothing was changed for it.
Without prefetching, a refresh meets slow files itself, so live shards may make it likelier. At 82eea38f all 144 seeds of that test pass, which proves no fix, since any change gives a seed another run.

## The default, and what went with it

On 120 servers, 980 windows a second were partly read again, and nobody knew why ([the run](where-the-time-goes.md)). So every query for a window now counts its dearest
[reason](../docs/concepts/caching.md#what-a-refresh-has-read). The production mix then ran on one machine: 12 servers, two ingesters and two brokers of one thread each, 3 million events of history,
5,000 events and 150 queries a second, and `--live-shard-rate 1500`. These are the last 142 of 210 s, at f880f991, in one run with 227 checked answers and none wrong.

| Reason | Windows, of 24,336 queries | What they are |
|---|--:|---|
| `live` | 18,705 | One scan of live shards |
| `cached` | 7,324 | Mostly a join's labels, which had not changed |
| `opening` | 3,280 | New viewers, ad hoc queries, and series limits whose winners changed |
| `revised` | 1,973 | The labels, after each of their replacements. That is one small request, and a tenant's facts stay cached |
| `margin` | 1,931 | About one for each opened window |
| `start` | 587 | Plain margins |
| `anchor` | 334 | |
| `parts` | 175 | The panel with an exact distinct count |
| `forgotten`, `dropped`, `end`, `overtaken` | 131, 41, 18, 1 | |

The counts are measured, and the last column is inferred from the mix. **Of the facts' refreshes, 85% made one scan.** The build before, with live shards on, repaired 2,450 windows in the same run,
and this one 2,370. So on a healthy cluster **five sixths of the "windows read again" are the labels,** which the metric had not told from the facts. That was not among the guesses.

A second run, with sealing by shard and the changes below, had 2,849 margins and 82% of single scans. It probably met more of the rounded windows' first slides, which depends on the minute's phase.
**On 120 servers the same counts named another cause.** With 32 shards and 600 MB for each holder, 13 runs a second were evicted, and 103 windows a second found no holder, beside 117 that did. A hot shard that
holds less than one refresh interval declines every refresh, and every query of all shards. That is a matter of memory and of [the number of shards](sealing-by-shard.md), which no window can mend.

Reading the code gave two causes that need an overloaded cluster, and so did not show here.

- **An overtaken query read its whole window again.** Only a family's member kept earlier states, and with live shards there were none. Slow queries overtake each other more, which makes them slower.
  Now a window that two queries move within 2 s, or that has once been overtaken, keeps two earlier states of all its parts. Starting the query again on the newer version was considered. It would not help a query with an earlier end.
- **A margin lasted only as long as its ticks,** since each edge was made from it anew and caught up from its version. It was also read before the rest, in a round trip of its own, and only up to 512 cells.
  Now it is a part like the others. It lasts up to an hour, has up to 4,096 cells, and is read in the same round.

For that the joint scan needs milliseconds in the margin, and nothing but the part elsewhere. Its key is now a `CASE` on the time, where it was the minute. On 425,000 rows of a file, with full optimisation and as the least of five runs:

| ns a row, by | No further key | The minute | The `CASE` |
|---|--:|--:|--:|
| Nothing | 1.1 | 3.7 | 2.8 |
| Country | 2.6 | 23.0 | 5.5 |
| Device and system | 3.9 | 10.5 | 5.0 |

An opening no longer splits its window if the last tick has late events in the older part, which would not outlive them anyway. That is two scans in place of three, and was not timed.

**One wrong answer came of this, in the simulation.** Once shards sealed themselves, an edge in a rolled-up day could have live pieces and nothing else. It went into the joint scan, which dropped the plan's error, so the answer
lacked those rows. Seeds 1005069 and 2025084 showed it before any release.

**Mirrors, families, watchers, the history of commits, background refreshes and prefetching are gone.** f880f991 deletes them. A table without live shards catches up from the catalog's own changes and the tails.

### A missed guess

A quarter of the guesses missed on that cluster, and those queries dropped what they were reading. Now such a query finishes the windows that it has begun, unless the newer version has revised their time, and keeps its `NOW()`.
The next run finds them cached, and asks only for the new ticks. That takes as many round trips as before, and reads nothing twice. A scan that uses no cache is still dropped, and one whose partial is too large to keep is read twice.
Taking the polled version in place of the broker's newest was worked out on paper: it spares a sixth of the misses, and was not built.

### Deletions

A deletion used to void windows and summaries by its time, unless its rows could be subtracted. That needs every column of the scan to be in some summary, which few of the mix's panels have. Now a scan passes over a deletion
whose condition lists other values of a column. A small deletion's rows are also kept with their tenant, so erasing a person costs only the tenants that have rows of that person. `live_deletion_costs_other_tenants` checks both. Neither was timed.

### Where a broker's time goes

A profile of the two brokers in that mix, at 440f6bb6 with full optimisation and live shards, is flat. They took 1.7 ms a query, with the appends. The kernel has 25%, the allocator 8%, the runtime 8% and copying 4%.
The windows' own code has 1.3%, partials 2.2% and gathering 1.5%, and no function of Baton's has 1%. At 75 queries a second a broker mostly pays for waking up. No local change would reach the aims, and none was made.

## What is left

- [Sealing by shard](sealing-by-shard.md) has since spared the openings of fast tables their ingesters, and given estimates a digest. With one shard and late events, first openings and margins still ask all ingesters.
- A panel that names no tenant reads all rows since its last refresh, in all shards.
- **A tenth of the refreshes still read files,** nearly all for their first margin. Reading that with the opening would take one scan in place of two, but nothing then says how many cells it will have.
  A blind margin of five minutes would leave 3.7 scans of files in a viewer's life of ten refreshes, where there are 3.8, so it was not built. One message with all of a window's scans would gain more.
- **A panel with over about 45 rows a second, and an unrounded start, reads files in every refresh.** The rows that leave must come from somewhere, and only the files have their milliseconds.
  At the target's density that is the thousand largest tenants, who have over half of the viewers. It then costs what their files' placement makes it cost. [It now reads only a second or so](what-a-panel-costs.md#dense-starts).
- **A large deletion still costs every panel that it may change a reading of raw rows,** and the aim for a publisher with 1% of the rows is missed. Summaries would need their erased rows in a file of their own.
- **An admin's refresh is dearer than with families,** by the figures [above](#what-it-costs), and the aims of 0.6 ms and 120 µs are missed. No fully optimised build with these changes has been timed against the one before.
- No seed of the simulation keeps a streamed table without live shards, as an unfinished upgrade does. Only the tests of upgrades on real processes reach that for long.
- A broker does not remember that a holder has declined, so each piece may cost a second round trip while that holder has a hole.
- A scan that kills its nodes is stopped after two of them. If it kills one holder and the other declines, the count starts again with the ingesters.
- Long queries and partitioned group-bys read no live piece, since they cannot plan again.

[What is left of the old path](bytes-of-an-event.md#what-was-deleted-and-what-stays) has an entry of its own. The broker has no folder for each stage of a query yet.
