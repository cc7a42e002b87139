# Fingerprints: large group-bys that spell only their winners

## The problem

Reports set the rate of `shop` and `traces`. At 250 queries/s `shop` used five of 16 cores, but its reports were near their limit of a second.
They spent about 70% of their time on strings. A [partitioned scan](packed-keys.md) spelled each key once for every file that had it, sent it, and interned it again. The answer then had 100 of them, or none.

## The options

| Option | Outcome |
|---|---|
| Numbers that hold for a whole node, with groups as slots of an array | It is the fastest on one server, where a loop in C took 63 ms for a report of 831. But two servers must still exchange each of their groups by its string, and an id that lies in one file gains nothing. Not built |
| Strings of up to 16 bytes as two words | It needs no secret and no second pass, but leaves out UUIDs and URLs. Not built |
| A hash of 128 bits, and the winners' strings fetched from the nodes that made the runs | Those nodes would have to keep each run's codes and its file, on disk too, and answer a new request. Not built |
| **A hash of 128 bits, and a second pass for the winners** | Chosen. Both passes are ordinary partitioned scans, so retries, hedges and spilling need nothing new |

## The design

A string's fingerprint is its SipHash-1-3 of 128 bits, under a key that is derived from the table's secret, which `dedupe` uses too. That of several keys is the exclusive or of theirs,
each under a key of its own. A node keeps a table of 16 bytes for each code of a file's dictionary, so it hashes a string once for all queries.

- **A key that no later stage reads is never spelled.** That is the value of a distinct count, or the key of an inner group-by.
- **A top-N is ranked without its strings,** and without the aggregates that do not rank it. The broker takes the winners and all that tie with the last one, since strings break ties.
  It then runs the query as it was written, on the rows whose fingerprints begin like those. So the strings and the totals in the answer come from a pass that compares keys in full.
- **If more than 2,048 groups tie with the last winner,** the second pass reads all rows, and the first was in vain.
- **A scan under a row filter has no fingerprints.** It may not use tables that other users' scans have filled, and would have to spell each row's string anyway.
- **A top-N is spelled in one pass if it has under a million rows, or one key and raw rows.** So is one with a key that is a number, beside which the strings may be too few to narrow the second pass.

## Figures

[On a quiet machine](measurements/reports-by-fingerprints.md), the whole mixes of `shop` and `traces` took 20 and 30% less CPU time. What follows is of single reports.

These are of 12 million rows of `shop`, self-tuned, on two servers that shared four cores, **at a load of about 100 on 32 threads.** The old build was 9275d310, fully optimised.
In the new one only `scan` and `segment` were, which counts against it. Both answered the same queries in turn, three times over, without the cache. Times are the servers' mean CPU time in ms, and all answers were equal.

| Report | Queries | Old | New, with the tables still to make | New, afterwards |
|---|--:|--:|--:|--:|
| `customers-by-category`: a distinct count | 5 | 232, 199, 218 | 149 | 122, 131 |
| `unsold-listing-pages`: a top-N with `HAVING` | 3 | 1,170, 1,772, 1,244 | 1,257 | 802, 701 |
| `longest-visits`: a top-N of a summary | 5 | 66, 52, 50 | 106 | **72, 62** |

The last row is why small top-Ns are no longer ranked first. The runs of the second report shrank from 161 MB to 101 for the whole table.

The same rows sorted by `seller`, without summaries, gave these at a load of 30, for six queries of each report:

| Report | Old | New, at first | New, afterwards |
|---|--:|--:|--:|
| `customers-by-category` | 162, 172, 169 | 113 | 117, 108 |
| `unsold-listing-pages` | 615, 514, 530 | 504 | 349, 366 |
| `longest-visits` | 146, 113, 112 | 183 | **139, 148** |

A visit has ten rows and a short id, so its second pass cost more than its spelling had. That is why one key of raw rows is no longer ranked first. It might pay for URLs, but the broker knows neither the strings' length nor the rows of a group.

**The gain is 1.5 to 2 times, where the loop in C promised 7.** What is left of the second report is spread thinly, and nearly all of it waits for memory. The shares are rough:

| Part | Share |
|---|--:|
| The kernel: sockets, fresh pages and switches | 16% |
| Finding each row's group in a table of 8 MB, and clearing that | 16% |
| Putting a run's fingerprints and totals in the order of their partitions | 12% |
| Copying and checking chunks | 6% |
| Adding to totals, in the scan and the merge | 5% |
| Reading fingerprints from their tables | 4% |
| The merge's table | 4% |

The model has one thread, no exchange and no checksums. It keeps a group's key and totals in one slot, where Baton has an array for each total and so misses the cache once for each.

## Wrong guesses

- **That the second pass could test whole fingerprints.** Two loads of 16 bytes for each row and a binary search took a seventh of the query. It now reads tables of 4 bytes, and tests a bitmap that lets one in 128 other groups through.
- **That a second pass is nearly free.** It has two more rounds of requests, and its estimate spelled the strings of 32 blocks.

## Left to try

- `portal` was only profiled. Its dearest query already looks its joined key up in the scan and counts in bitmaps, and a third of its time waits for their words.
- A table that is indexed by the widest key's code, with the other keys checked in the slot. Its groups would come out in the order of the fingerprints' table.
- Fingerprints for exports and for the first stage of a large join, which still spell all keys.
- A distinct count of strings by few keys makes a bitset for each file, but still exchanges a record for each of its bits.
- A distinct count of few, short strings gets fingerprints too, which are wider than its values. We did not measure that.
