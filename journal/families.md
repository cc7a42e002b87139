# Sharing the work of refreshes

Families have since been replaced by [live shards](live-shards.md#the-default-and-what-went-with-it).

**A refresh now reads no row, but the aim of 100 µs in all roles was missed.** [docs/concepts/caching.md](../docs/concepts/caching.md) describes what was built.

## The problem

At 4,000 refreshes/s beside 100,000 events/s, one cost 445 µs of CPU, of which its sockets took 25. Each panel read every partition's new rows by itself,
so the work grew as panels times partitions. The catalog remembered 16 s of changes at 1,000 partitions. After two quiet minutes every panel
was computed again, and 31% of the queries were refused.

The roofline for that load is about 50 µs: the sockets, and 15 families that each group 100,000 rows a second at some 60 ns a row.

## Choices

Only what is marked was built. The rest was weighed on paper.

| For sharing | |
|---|---|
| A small summary file for each commit, which panels scan | Opening an input costs about 10 µs, and a refresh after 30 s has 30 of them |
| A partial for each tenant and commit | About ten allocations for each of 100,000 a second |
| **One group-by for each family and commit, sorted by tenant** (built) | A panel finds its cells by one look-up. The second is a key, so windows with different ends share them |

- **Panels pull, and idle ones are pushed.** Keeping cells through a quiet spell would only put the merging off, into a wave of its own. And they are large: 40 s of them
  took 190 MB at that load. So every member takes its cells at least every 20 s.
- **The family's scan lists the tenants that the broker has panels for,** so a broker receives less as clients are spread over more brokers. Matching that list is about a
  sixth of the ingesters' scanning, by the profile. What it saves was not measured apart.
- **Under a row filter there are no families.** b73eb44 had them, with the user's conditions as further keys, so that no constant met a hidden row. But a tenant then waits for
  a fold whose groups come from other tenants' values, and can tell what others ask. SECURITY.md would have needed a wider exception. So a tenant's refresh still reads its new rows by itself.
- **The record of changes moved to the broker.** The catalog's own decides whether deletions commit, so changing it needs a new format, and every replica would pay for it.
- **Three parts, and not a bucket for each ten minutes.** Each part repeats the groups, and the newest part is the dear one however it is cut.
- **A new broker borrows from the others.** A snapshot of the cache in deep storage would also serve a broker that is alone, or that takes over from a lost one. But it
  would keep erased values there, and would have to be written every 20 s to stay within the tail.
- **One read serves ten slides,** with the minute as a further key. A panel that refreshes every 30 s would otherwise ask a server at every second refresh. Its gain was not measured apart.

## Measured

With `scripts/time-refreshes` and nodes of four threads. The machine's 32 cores had a load of 40 to 170 from other work, so latencies and refusals say little, and even CPU times vary twofold.
A pair in one row ran side by side. Refused queries count as refreshes, which flatters a run that has some. The subtracted cost of ingestion is that of a young, short tail,
so the ingesters' share is overstated: their scans took 14 µs where the script gave them 55. No checked answer was wrong.

| µs a refresh in all roles; share that failed | 720d6083 | Now |
|---|---|---|
| 4,000/s, 100,000 events/s, 40 partitions | 412; 6% | 181; none, with families alone |
| The same, five more runs at later steps | | 237 to 339; none. The last was 296, of which the broker took 210 |
| The same with 1,000 partitions | | 643; 12% |
| That at 20,000 events/s | | 482; none |
| 2,000/s and 20,000 events/s, the first 10 s after two quiet minutes | 723; 41% | 227; 16% |
| The same again | | 300; none. One window was repaired, and the p99 was 34 ms |
| The first 10 s after one of two brokers was restarted | 911; 2% | 402; none, and a p99 of 77 ms |

An earlier pair of restarts, at a load of 200, failed 35% of the queries before and 48% now. So neither aim for a refresh was met: 1,000 partitions cost about twice what 40 do, where 1.5 times was wanted.
Much of that difference is ingestion, which grows with the tail.

720d608 and 716d079 then took turns on eight quiet EPYC cores, driver included, with the script's defaults. Other benchmarks ran on the machine's other cores.

| | µs a refresh | Of them the broker's | Median, ms | p99, ms |
|---|---|---|---|---|
| 720d608 | 573; 523; 535 | 336; 317; 329 | 1.2 | 19; 17; 19 |
| 716d079 | 255; 248; 233 | 201; 204; 199 | 2.9 | 18; 17; 18 |
| 716d079 with 1,000 partitions | 586; 665; 585 | 260; 249; 255 | 4.5; 28; 7.7 | 442; errors; 542 |

At 4783417, without the waiting in crowds, a refresh took 335, 261 and 255 µs, and the median was 0.8 ms. Those runs did not alternate with the others.

So both aims are missed: 100 µs, and 1.5 times that for 1,000 partitions. In the second run of those, 3,431 of 79,621 queries failed, while the host held the machine up.

## Wrong guesses

- **"Cells and pieces can simply be mixed."** `add_appended` stretches a partition's new offsets over the gained time, and so over commits that the cells had already given.
  Ten of the first 81 seeds counted rows twice. It is now the planted bug `cells-and-pieces-overlap`.
- **"A cell compares as a filter does."** SQL turns `x = 0` into a list of -0.0 and 0.0, which are one cell. The family kept the first, for which a scan finds no row, so such
  a panel missed all new rows. A comparison of cached with uncached answers on a running cluster found it. Such constants now stay in the family's filter.
- **"Reading the tail is most of the cost."** With families, the broker's profile is flat. Of 146 µs, adding cells took 14, finishing 10, encoding 12, binding the plan 9,
  prefetching 9, the clients' sockets 15, and HTTP's layers about 19.
- **"A busy machine only adds noise."** The broker took 265 µs a refresh when it had the cores to run each as it came, and 125 to 172 when it was short of them and ran
  them in batches. So 5e203d8 had a crowd of queries wait up to 5 ms for a shared read of the catalog. That should save CPU below the peak, and cannot raise the peak.
  Its gain is not shown: on a starved machine, which batches by itself, it gave 158 and 185 µs against 167 and 169 without it. The median latency was 2.9 ms with it, and 1.2 before all these changes. So it was removed.
- **"Requests rarely pass each other."** In a run that was starved of CPU, 1,871 refreshes found their window ahead of them and read its recent part again, against 37 in a calm one.
  That adds load exactly under overload. A member now keeps two earlier states of that part.

## Left as it is

- A window whose start is not rounded asks a server for its edge at every refresh. Keeping the rows that are about to leave would take about 400 KB for a middling tenant.
- A broker that is alone, or that takes over a lost one's clients, computes their windows.
- The first refreshes after a commit wait for their family's fold. With 15 families on busy cores that probably makes the p99, which was about 70 ms at 100,000 events/s.
- A top-N that goes through a sieve, and an exact distinct count, read new rows by themselves.
