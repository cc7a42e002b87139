# Counting the fields that no column takes

**The problem.** A producer adds a field, or misspells one, and no column takes it. The event is stored without it, and nothing said so. Rejecting such events would stop every table that wants only some of a feed's fields.

| Option | Why, or why not |
|---|---|
| Parse a sample of the records again | It misses rare fields, and a misspelt one is often rare. Not built |
| Note a name only when the decoder's cache of names misses | It is free, but gives no counts |
| **Give each unwanted field the number of a counter, in the place that decoders cache** | Chosen. To count a field is one addition |
| Commit the counts with each checkpoint | They would be exact, but names may be data that an erasure must reach, and every commit would grow. Not built |
| **Keep them in the ingester's memory, and send them with its heartbeats** | Chosen. They start again when a partition moves |

## Cost

These are billions of instructions of `crates/decode/examples/speed` under Cachegrind. Only `decode` had full optimisation, on both sides. CPU times varied by 20% on a busy machine, and showed nothing.

| | All | JSON's plain members | JSON's objects | Protobuf's objects |
|---|--:|--:|--:|--:|
| Before | 173.71 | 9.40 | 5.76 | 21.81 |
| After | 173.81 | 9.42 | 5.73 | 22.14 |

JSON whose members change their order misses the cache, and then pays one more lookup for each unwanted field. That was not measured.

## What is left

A partition names only the first fields that it meets. A table that ignores more than 20 on purpose shows a new one only in `(others)`, and nothing lets it declare which it ignores but `"stored": false`.
