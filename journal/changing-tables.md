# Changing columns without a rewrite, and replaying rejected events

## The problem

The first trial by a newcomer lost every event with `12.5` in a long, and the only cure was to drop the table. Removing or retyping a column was refused, and of rejected events
we kept 256 bytes of the last thousand.

## Columns

A column's name is in segment files, in summaries' definitions (whose hash is their identity), in samples, deletions, grants, cached partials and the query log.

| Option | Why not, or why |
|---|---|
| Numeric ids for columns, as Iceberg has | It is the cleanest, but it changes every stored format one release after we promised to keep them, and every scan |
| Readers convert and rename as they open a file | Renaming is easy so. Widening is not: each kernel, index, zone map and summary section would meet two types under one name, and each is a place for a wrong answer |
| **Stored columns never change, and declared ones are mapped onto them** | Chosen. A column's first name is its id. Nothing below SQL's translation to scans knows of the change, so no promise needed a new argument |

Only the last was built. Its price is that a widened column is `CASE WHEN new IS NULL THEN CAST(old) ELSE new END`, which no sort key or index serves. Summaries do serve it, since their
keys and arguments can be expressions.

The first sketch kept two table files in the catalog, one with declared names and one with stored ones. A loader would then have needed both, and computed columns would have been
compiled twice. Putting the mapping on each declared column made that unnecessary.

Three things turned out to hold a column's stored name in a way that could give a wrong answer:

- **A grant's row filter** such as `tenant IS NULL` would match every new row once the old stored column is no longer filled. The change is refused, and so is a grant or deletion that was
  compiled just before it.
- **Compaction** may leave out a dropped column only if no summary, sample or deletion depends on it. Otherwise erased rows would be subtracted from a summary under another key than they were added with.
- **A swap of two names** cannot be told from the same file applied twice, so it is refused.

## Replay

| Option | Why not, or why |
|---|---|
| Keep only offsets, and read the log again | It is nearly free, but Kafka's retention is often shorter than the time it takes to notice, and the built-in log is trimmed |
| Produce the events to the topic again | We may not write to the user's topic, and a retry would count twice |
| **Keep whole records in deep storage, and replay them as a load** | Chosen. The commit that finishes the load removes the files that it read, which is all that exactly-once needs |

Each checkpoint with a rejected event adds a file, so 64 partitions with one bad event a second would add 5 million catalog entries a day. The coordinator therefore merges small files, and a
gigabyte takes about a thousand entries.

A first version let a merge or a replay drop a file that deep storage did not have. A bucket that is briefly unreachable under a wrong mount looks the same, so such files now stay until their time is up.
