# Look-ups inside the scan, and distinct counts in bitmaps

**The problem.** After [the first rewrites of joins](joins.md), `portal`'s mix passed 25 queries/s. Two of the analysts' templates took nearly all the CPU.
One counts distinct customers by a restaurant's cuisine, so the broker got a group for each pair of a restaurant and a customer. The other joins two million
customers. Grouping by a key gains nothing where keys are that many.

## What is looked up

The first sketch was a function from a key to one attribute, as Druid has. That needs unique keys, a look-up for each attribute, and a second plan for when
the keys turn out to repeat.

Instead, keys whose rows are alike in all that the query reads form a *class*, and a key is replaced by the least key of its class. The dimension gives only
the rows of those. **The plan above the scans is the same with a look-up and without.** So each query can choose, from what the dimension holds, and
repeated, missing and null keys need no case of their own. With one class and a key filter, the key becomes a constant and no table is sent.

| Question | Choice | Why |
|---|---|---|
| Where is the table made? | On the broker, from an ordinary scan | Row filters, tails, deletions and the pinned version then need no code. Naming the dimension's files would have needed all of that again |
| How does it travel? | The scan has its SHA-256. A node that lacks it says so, and is sent it | It does not depend on the order of rows, so all brokers make the same one, and a reload of the same rows voids no cache |
| Can a node's cache tell of other users? | The digest covers the dimension's scan, with its row filter | |
| What does tuning see? | The scan by the key | A summary by the key answers any look-up, and no look-up can be stored |
| A large dimension and a few facts | By key, with the facts' keys as the dimension's filter, until it has been asked four times | Making the table takes 0.15 to 0.3 µs for each row and column. Other panels do not wait for it |
| A dimension that keeps changing | By key, unless a first count finds over 65,536 keys among the facts | Each change of a table has the facts read again |

## Both ways, at a million keys

Both stay, since each wins somewhere. `scripts/time-joins` has 8 million facts with uneven keys, read from raw rows. These are the CPU times of all nodes in
ms, in three runs after the first, on a busy machine where the two builds did not take turns. 720d6083 groups by the key.

| Query | By the key | With a look-up | Its first run |
|---|---|---|---|
| A million numbers in 7 classes | 2,170; 2,190; 2,020 | 50; 90; 80 | 570 |
| A million strings | 3,940; 3,190; 3,520 | 170; 170; 160 | 1,440 |
| Two dimensions, one with a condition | 1,840; 2,320; 2,400 | 70; 70; 40 | 320 |
| Distinct customers by a shop's kind | 6,000; 5,830; 6,430 | 270; 260; 270 | 440 |
| 24 filtered sums over two million unique keys | 19,150; 18,460; 13,750 | 860; 430; 670 | 1,190 |

Ten million numbers under 20 million facts took 5.4 s the first time, and then 0.23. **Ten million strings are refused** with the default memory, where five
million fit. Grouping by the key wins for a small dimension that changes, since the facts then stay cached.

If the dimension's rows are as varied as its keys, nothing shrinks. The same first count shows that, and the rows are sent: 2.0 s against 16.

Looking a string up "once for each code" first gained almost nothing: 2.7 s. Each thread had its own memo for each file, and met most codes once. Now threads
and later scans share one table for each column.

## Distinct counts

A set as a state that the broker merges was considered, and dropped unbuilt: scattered ids would all go to one broker. If each group of the result comes from one
group of the scan, the scan can finish the count, and be partitioned like any other. The plan adds a count of the values to the scan's own count, of which one is 0.

Each group's set is a hash table until its members lie close together, and then a bitmap. Without any join, ten groups of a million ids went from 2,900 to 130 ms.
Strings keep their pairs, but are hashed once for each code; that was not measured by itself.

The roofline is one cache miss for each row, since 18 bitmaps of two million bits are 4.7 MB: about 5 ns, as for an array of a million groups. Setting the bits took
15 ns for each selected row at first, and about 7 with a pass of prefetches. A loop that finds each group's bitmap once for the batch is no faster than that, but has one
pass. The rest of the scan takes twice as much, and its profile is flat. With ten million ids, 32 threads spent 3 s on clearing and merging 24 MB each, so the
number of threads now goes by the bitmaps' size: 1.4 s.

## A wrong guess

`commission-star` still took 950 ms after its look-up. 81% of that was a binary search of 8,000 restaurants for each row. With a bitmap of the list it takes 165.

## `portal`

30 million rows, on six cores that other work shared, after 200 s of tuning. The mix passed 400 queries/s beside 10,000 events/s within the limits, on 2.7 cores, and
none of 49 checked answers was wrong. That is 7 ms of CPU for a query, where it had been 43 on another machine. No higher rate was tried.

Each template alone from raw rows was **1.5 times as fast as ClickHouse 26.9** in the geometric mean, where the aim is 3. That is the median of three turns each, on six busy cores
each. The analysts' were 4.3, 3.2, 1.4 and 2.2 times as fast. `chain/sales-series` (0.82) and `city/late-orders` (0.98) were slower: ClickHouse has copies sorted by brand and
by city, and tuning had made neither. For the twenty dashboards' templates, 3 to 9 ms are the broker's, where a cached plan and result take 0.5. `useCache: false` turns off the cache of plans too.

## `portal` at 300 million rows

73ce738 and ClickHouse 26.9 took turns, three times each, on 16 quiet EPYC cores, beside 100,000 events/s. Steps took 15 s, after 200 s of tuning. No template was refused, and
none of 267 answers that were checked under the mix was wrong. ClickHouse's were not checked, and its files were in memory, where Baton's were on a disk.

| | Baton | ClickHouse |
|---|---|---|
| The steps that were tried, queries/s | 100, 250, 500, 1,000 | 15, 30 |
| The highest that passed | 250; 500; 500 | 15; 15; none |
| The highest within the class limits | 100; 250; 250 | none |
| Cores | 12.5; 10.3; 7.9 at 250 | 5.3 to 5.9 at 15 |
| Each template from raw rows, the geometric mean in ms | 26.7; 34.2; 22.0 | 43.8; 62.6; 36.1 |
| `reach-by-cuisine` | 133; 182; 129 | 825; 931; 821 |
| `commission-star` | **150; 158; 366** | 137; 93; 215 |
| `chain/sales-series` | **22; 42; 18** | 16; 35; 12 |

**Both aims are missed.** The median rate within the limits is 17 times the one that ClickHouse passed, and the worst 7 times, where the aim is 20. Single templates are 1.6 to 1.8
times as fast, and two were slower in every run. The analysts still set the limit, at about 350 ms of CPU each. At 30 million rows the costliest was `nested-question`, which
computes a `COALESCE` once for its filter and again for its sum. Nothing has been tried for that.

## The mix at 4783417

With the same set-up, but steps of 200, 300 and 400 queries/s, all steps passed, and the highest within the limits was 200, 400 and 300. None of 219 checked answers was wrong.
The median is 20 times the 15 that ClickHouse had passed, and the worst run 13 times. ClickHouse was not run again. The analysts' p99 at 300 was 1,297, 631 and 582 ms.
