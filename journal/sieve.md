# Top-N without making the groups that cannot win

## The problem

Analysts' top-100s, by domain (500,000 groups) and by campaign and country (millions), set the mixed rate on one machine and broke
it on a hundred ([scale-out.md](scale-out.md)). Asked alone, 50 a second with the filters and windows of `adx` over 300 million rows,
they cost 68 and 140 ms of CPU each where the other three analysts' queries cost 38 to 66. The profile had no single culprit. It had
everything that is done once for each *group*: numbering it, clearing pages for it, spelling its strings, encoding, sending, hashing it
again on the broker, and copying the cached partial. All to return 100 rows.

## Options

The first three were worked out on paper and not built.

1. **Each node sends its leading groups and a bound on the rest** (TPUT's first round). It saves the wire but not the making. And it
   fails where it is needed most: on one of 120 servers a winner has perhaps six rows, and is often not among the leaders. A second round
   then needs partials that nodes do not keep.
2. **The leading values of the first key, then the rest.** No help with one key.
3. **Candidates from a sample of groups, and each node's largest other group as the bound.** The sample is the expensive kind of scan,
   and a sum of 120 maxima is mostly noise.
4. **Buckets, twice over all rows** (`split/bounds.rs`, removed in c85dd8a). Exact and simple, but two full passes with a
   million buckets, so it was used only after running out of memory.
5. **A sieve.** Chosen. It is 4 with the first pass cut down to a sample, and the proof moved into the second.

## The design

Groups fall into buckets by hash, 256 for each winner. A scan through a sieve adds every row to its bucket's *ceiling* (its count, or
its value if above zero), and makes groups only in the *open* buckets, usually 1 to 2% of them. If the last winner beats every closed
ceiling, no other group can be a winner. That check (`sieve::conclude`) is all that the answer rests on.

- **No round is added to small queries.** Every top-N starts as an ordinary scan *on trial*. A node that meets many groups early gives up
  and sends the ceilings of a sample, about 3,000 rows for each winner over all nodes. Only then does the broker choose a sieve and ask again.
- **A sifted partial merges like any other**, so retries, hedges and the broker's cache work as before. It carries a fingerprint of its sieve.
  Merged with rows that went another way, it proves nothing and says so.
- **The sample is four stretches of time, not of blocks.** Files are sorted by key within a day, so a block holds one country and a
  few advertisers, and a sample of blocks would miss most winners.
- **If the winners do not stand out**, the sample shows it and all groups are made. If a sieve proves nothing, its exact ceilings choose the
  next, and after two all groups are made. On `adx` 7 or 8 sieves in 100 need a second.

## Figures

CPU for a query over all nodes and its latency, as above, before and after e0f0334. One run each, on 16 cores of a busy Xeon.

| | Servers | Ingesters | Broker | p50 | p99, ms |
|---|---|---|---|---|---|
| By domain | 49, 58 | 11, 9 | 8.2, 2.2 | 16, 9 | 297, 214 |
| By campaign and country | 101, 79 | 19, 15 | 20, 4.2 | 20, 14 | 1,030, 223 |

**We expected the servers' share to halve, and it did not**; by domain it may have risen (these runs also paid for opening columns). What
is left is for each row: 9 ns where a plain sum takes 2.5, spread over six loops. The gain is in the tail, on the wire, and in the cache, whose
entries no longer grow with the groups. The mixed load took 10.0 cores at 3,000 queries/s before, and 11.1 at 5,000 after.

## What went wrong first

- **A small node made everyone read twice.** The limit on groups was in proportion to a node's rows, so an ingester gave up at 1,024
  groups after a server had made its 2,000 from a whole year. The largest advertiser by campaign and country took five times the CPU
  of its other queries. The limit is now the same for all nodes, and sixteen times higher once a quarter of the rows are read.
- **The generated tests missed two of four planted bugs**: counting negative values in a ceiling, and rounding a ceiling down for the
  wire. Random data seldom cancels out or comes within 1%. A test with six such groups and every sieve of four buckets catches both.

## Can it go?

The sieve resembles US patent 12,380,098, of which we could read only the abstract and the first 2,000 characters of claim 1. Both take a sample, aggregate the likely winners exactly, and rule the rest out by
statistics of hashed partitions. The claim sorts *groups* into candidates and others, in two structures that fit each core's cache. The sieve chooses *buckets*, and has one table of ceilings for all rows.
This is no legal advice. **The project's owner should have counsel read the patent.**

We meant to delete the sieve if a top-N on numbers came within 1.2 times of it. It did so for one of the two on `adx`. Without a trial, a top-N is grouped on a vocabulary's numbers, or else partitioned and [ranked by fingerprints](fingerprints.md).
Of 250 drawn top-Ns over 38 million rows, 48 matched over 150,000. This is their mean CPU time in ms on two servers and a broker, each the best of three, at a load of 85 on 32 threads.

| | Queries | With the sieve | Without | A trial of three times the groups | A third of the sample |
|---|--:|--:|--:|--:|--:|
| By domain | 21 | 47 | 43 | 41 | 43 |
| By campaign and country | 27 | 34 | **73** | 35 | 34 |

Thirteen of the second kind had to be partitioned without it, and then took 1.5 to 6 times as long. More rows or more nodes would favour the sieve further. So it stays, and so do its sizes, since the other two columns are within the noise.
If it has to go, let `Strategy::trial` return `None`. Every top-N then takes those other paths, and is still exact.

## Limits

It serves descending counts and sums. MIN, MAX, averages, sketches, ascending orders and sums with nulls first make all their groups.
An error in a group that is not made, such as another aggregate's overflow, is not raised.
