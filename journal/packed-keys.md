# Millions of groups: partition at once, or keep a small table in front

## The problem

Group-bys of hundreds of thousands of groups and more were 4 to 17 times from what a bare loop takes, which is 10 to 14 ns a row on a quiet core.
A [partitioned scan](many-groups.md) interned each key, paired the ids, spelled the keys into one string, hashed that, and interned it again. Before that,
each thread made up to 131,072 groups in vain, to learn that one table would not do.

`scripts/time-groups` has two new schemas, a video service's plays and a network's flows. They were timed before any change. Five of their 15 queries took
more CPU than ClickHouse by half or more: four distinct counts, and a top-N by two numbers.

## The design

1. **Packed keys** (`scan/src/fold/packed`). In a large file, a row's keys are bit fields of a few words: codes, and numbers less the file's least.
   If few enough keys are possible, the word is the group's number, and a bit says that it has rows. For a distinct count that bitset is the whole table.
2. **A cache in place of a hash table.** A key has one place, where it replaces any other. A miss starts a further group, which the merge unites with its twin.
   There is no probing, and no branch that depends on a row.
3. **A column for each key** (`partitioned/chunk.rs`). A string's partition comes from its code's hash, which sieves cache too. So groups are sorted first, and then
   each string is spelled once for a chunk. The merge gives strings ids, and finds rows of words (`partitioned/table.rs`). The next stage groups by those ids.
4. **A forecast** (`fold/group_limit.rs`). From how fast its rate of new groups falls, a thread tells after 3,000 to 25,000 groups that the scan must be partitioned.
5. **A distinct count by many even keys is partitioned by the keys alone** (`broker/src/key_spread.rs`). A sieve of 256 closed buckets over an eighth of
   the files shows whether that is even, since it uses the partitions' hash.

Codes and ranges follow from hidden rows too, and would decide a sum's last digits. So a scan under a row filter gets only the third.

## The trade-off

CPU ms for 12 million rows, the best of four. Partitioning at once is in 86b6afbb, as `Cache::add_all`: set `CACHE_BYTES_FOR_NUMBERS` to 0.

| Query | How its keys repeat | At once | Cache of 64 KiB | 256 KiB | 1 MiB |
|---|---|---|---|---|---|
| sittings | In neighbouring rows | 695 | 508 | 356 | 511 |
| `repeat-buyers` of `shop` | Likewise | 924 | 273 | 301 | 289 |
| reach | A few very often | 721 | 664 | 808 | 731 |
| senders | Seldom | 234 | 226 | 209 | 255 |
| pairs | Hardly ever | 963 | 1,063 | 1,010 | 1,029 |

**We chose the cache, of 256 KiB.** It costs about 5% where nothing repeats, and saves a half to two thirds on visits, which real events mostly have.

## Measured

12 million rows in each table, and four threads. The machine had **a load of 70 on 32 threads**, which made everything two to three times slower, and repeats differed by up to a half.
The old build, the new one and ClickHouse 26.9 answered in turn. ClickHouse had ids as numbers, UUIDs and addresses, and rows in order of time. The figures are
CPU ms: the median of three, and the worst. DuckDB checked Baton's answers. They are from before the last two changes under "Wrong guesses".

| Query | Before | After | ClickHouse |
|---|---|---|---|
| viewers: top-N by a UUID | 1,074; 1,282 | 678; 704 | 1,010 |
| addresses: top-N by a string | 1,544; 2,026 | 604; 672 | 853 |
| pairs: top-N by two numbers | 2,797; 2,875 | 1,104; 1,785 | 1,774 |
| habits: a group-by of a group-by | 751; 822 | 885; 1,006 | 1,094 |
| audience: distinct UUIDs by genre | 2,107; 2,175 | 1,036; 1,129 | **862** |
| hosts: distinct strings | 1,830; 2,614 | 458; 549 | **411** |
| scanners: distinct ports by address | 1,970; 2,080 | 775; 778 | **609** |
| Distinct users by country, on `adx` | 2,927; 3,150 | 869; 940 | 2,007 |
| `unsold-listing-pages` of `shop` | 2,893; 3,506 | 1,708; 1,822 | 4,101 |

| ClickHouse's time over Baton's, geometric mean | CPU, before | After | Latency, before | After |
|---|---|---|---|---|
| The 15 of `scripts/time-groups` | 0.96 | 1.6 | 0.6 | 1.15 |
| The 8 reports of `traces` and `shop` | 2.0 | 2.6 | 1.0 | 1.6 |

On 8 cores of a quiet EPYC, `scripts/time-groups` (8 million rows) gave these medians of three, for dfc6888a and 6321047c. The latter has other changes to scans too.

| Query | CPU ms | Latency | Query | CPU ms | Latency |
|---|---|---|---|---|---|
| pairs | 2,510 → 630 (at worst 690) | 337 → 98 | addresses | 800 → 550 (620) | 125 → 93 |
| reach | 1,240 → 410 (480) | 183 → 68 | viewers | 400 → 300 | 72 → 68 |
| scanners | 1,010 → 510 (660) | 162 → 111 | habits | 410 → 370 | 67 → 67 |
| hosts | 840 → 430 (530) | 118 → 75 | emails | **150 → 190** | 112 → 42 |

The aim of 4 is missed. Each step by itself, in CPU ms, the best of four in runs of their own:

| | pairs | Users by country | audience | sittings | hosts | scanners |
|---|---|---|---|---|---|---|
| Before | 3,125 | 2,425 | 1,684 | 767 | 1,306 | 1,776 |
| Packed keys, the cache and the forecast | 1,874 | 3,280 | 702 | 340 | 499 | 1,751 |
| A column for each key | 963 | 730 | 443 | 379 | 499 | 1,342 |
| Strings located with vectors, and compared after their look-up | 1,016 | 573 | 622 | 359 | 299 | 974 |
| Partitions by the keys alone | | | | | | 838 |

## Wrong guesses

- **That the old chunks could stay.** Joining keys into a string, and taking them apart again, cost more than all the rest. That form is now written only during an upgrade.
- **That a run's size matters.** Runs of 32,768 groups stay in the cache, but their chunks are so small that nothing is gained.
- **That spelling ids a piece at a time would halve its cost.** Half of it is waiting for the mapped dictionary and for the output, whatever is prefetched. It gained nothing that we could measure.
- **That a forecast always pays.** Near the limit it came when half the work was done, and it sent top-Ns of 100,000 groups through a sample for nothing. Both cost up to half as much
  again. It now counts only in a thread's first third of rows, and only against the limit for partitions.
- **That the runs differed only by noise.** On a busy machine the broker hedged partitioned scans, since it expected the speed of a plain one. It now waits six times as long for their rows.
- **That smaller runs can only help.** An export sizes its shares by the runs, so one with a long, repeated key was refused. Such keys are now written in full, and a share that is too large is halved.

## What is left

A record of two numbers costs about 90 ns on that machine, or an estimated 35 on a quiet one: 2.5 times the limit. No part has a sixth of it.

A string adds as much again, since it is spelled and interned once for each file that has it. Runs could hold a node's [vocabulary](kernels.md) numbers, so that only winners, and what another node fetches,
are spelled. By the profiles that would take a third off such queries when one server reads all rows. It was not built. It needs about 60 bytes of cache for each distinct id, and gains nothing on several servers.
