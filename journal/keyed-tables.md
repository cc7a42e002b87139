# Tables with a key

## The problem

Campaigns change and conversions are corrected, but a table only grows, so a campaign that was deleted from its topic stays active. A table with a `key` should show one row for each key: that with the
highest `version`, and among equals the one saved last, unless it is a deletion. The aims on 16 cores, with 100 million keys and 200,000 skewed changes a second, are bounded memory, and scans that take
at most 1.5 times those of a plain table.

## The rules

[testing/models/keyed_tables.py](../testing/models/keyed_tables.py) has seven rules, and checks both designs below against one key's history, in all 146508 states of four changes with compactions, erasures
and forgotten deletions. Each rule is needed. It has no replacements, no summaries, and no deletion without a version.

## Two designs

**Marking dead rows when writing.** A *resolver* has an index from each key to its version, file and row. It reads each round of checkpoints, and commits a file of the rows that died.
**Choosing the winner when reading.** A server applies the changes since a base, and keeps masks. [The manual](../docs/concepts/keys.md) describes it.

Only the second was built whole. Of the first, commit 82dd49bf has the resolver alone, at its cheapest: long keys, and nothing decoded or committed. So its figures are lower bounds.
All figures here are from a busy machine, with 200,000 changes a second, of which each tenfold range of keys gets as many.

| | When writing, 20 million keys | When writing, 100 million | When reading, 20 million |
|---|---|---|---|
| Index | 572 MiB | 2,861 MiB | About 50 bytes for each key changed since the last fold, so for at most a sixth of the keys and the tails |
| A second's changes | 16 ms, always | 13 to 20 ms | 30 ms on the first query after a commit, and nothing without queries |
| Takeover | 1.5 s, in which no change shows | 9.1 s | The deltas alone, at about 130 ns each. After a load of all keys, 2.6 s |
| Further writes | 240 KB a second, and a second commit | 270 KB | None |
| Scans | The same masks | | |

Writing wins on the time for each change, and would let any server read any file. It lost because its memory follows the keys, "saved" would no longer mean "visible", and every seal
and compaction would have to carry marks over. When reading, the answer is a function of the version, so no cache, takeover or race can change it.

## What the first sketch got wrong

- **The rank need not be stored.** A fold takes in a whole prefix of the commits, tails included, so a base needs only its version. The catalog keeps each checkpoint's version until then.
  That also gives a record without a value its meaning, which the sketch thought only a resolver could.
- **An erasure can be a tombstone with a condition,** if it is a step of that history and not a mask over files.
- **Files need not be cut by range.** Sorting them by bucket is enough, so ingesters know nothing of ranges.
- **Forgetting takes two folds.** If a job dropped an old deletion, a row that was saved while it ran, and was outranked, would show at its commit.

## Making it fast

`scripts/time-keys`, with 20 million keys, on two servers of four threads. Medians, in ms:

| | First query after the load | First query after a commit | Sum, CPU (plain) | Group-by, CPU (plain) |
|---|---|---|---|---|
| One table of keys, and changes in the order of saving | 4,200 | 96 | 28 (13.6) | 139 (103) |
| A table for each bucket, and a bucket at a time | 2,600 | 44 | | |
| The scan's fused sums, which came at the same time | | | 22.5 (14.2) | 115 (89) |

So a group-by takes 1.3 times a plain table's, and a bare sum 1.6 times, or 1.75 in a run of 70 s, which misses the aim. With a fifth of the changes the sum still takes 1.55 times, so the cost is in
the mask and not in the deltas. The likely cause is that `Batch::select` lists the rows of every block that is not whole. With the machine overloaded, the first query took 8.7 s, and the worst later one 4 s, as did the plain table's.

The roofline for applying a change is a keyed hash and about three cache misses, so 60 ns, and we are at several times that. Sorting and the search in the base take most.

A change of a dimension showed in a joined query over 5 million rows after 0.5 to 0.95 s with 5,000 keys, and 0.5 to 1.4 s with 2 million, of which the query took 0.3 s.

## Refreshes and summaries

A broker cannot subtract, since it does not know which rows have lost. A server can: it keeps each panel's partial with the masks that it counts, and scans the difference of the masks.
That takes 20 ms of CPU time where the scan takes 115. The aim, three times a plain table's refresh, is missed: at the plain scan's rate, a second's rows would take 1 ms. The rows that
lose are scattered, so nearly every block is read and checked.

Stored summaries were not built. They would have to subtract all the rows that have lost since the last fold, which touch every block too, so they would gain less than this cache does.

## What the checks found

Five planted bugs were each caught by the simulation within 31 seeds. It also found that an export waited for a thread once for each file, that a copy which was released during a scan failed it,
and that a fold of over 128 deletions overran a buffer. Seven seeds of about a thousand gave a wrong answer: deletions were dated by the table's clock, which
goes back with all wall clocks, so they were forgotten when it came forward again. They now age by measured time alone. An independent check on a cluster found Kafka keys that were misread, and so deleted another key: a Protobuf key of another message, and a binary long.

One of 400 further seeds failed (9001362): a query of 84 pieces took 10 s, and its files were deleted meanwhile, so it ended in an error. Each replay waited for memory and for a thread,
however small it was. The seed passes now that small ones run on the calling thread. Nothing has been measured with 100 million keys.
