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

## When a replay holds an event back

- **An event is held back** for a later replay, and the command says why, if one of its rows lies in:
  - the interval of a replacement that is under way, or that covers the event and can still be undone;
  - the interval of a replacement that was under way when the upgrade to 0.3.1 was finished, if the event is from before that;
  - time that has expired, but by a clock that may be ahead;
  - a later deletion or replacement that may cover it, though the table has read the event in several ways since, as after a new `from`,
    `format` or `as`. A row is stored only if it is spared by the present definition, and by every one from its rejection to the deletion.
    It is left out only if it is covered by the present definition and by the one that rejected it. If you made the change after the
    deletion, undo it for the time of the replay.
    - A value that could not be read counts as the first later definition reads it. That definition must not change the other values that
      go into the same comparison or `as`, and must keep the text of an `as` that needed the value. Until there is one, the event is held
      back. So mend an operand first, and replace its `as` in a later update.
    - A column that was added after the rejection is null by the earlier definitions, as it is in the rows that they stored.
    - The elements of an exploded event are judged one by one. After a change of `explode`, all its former and present rows must agree.
    - If more than 100 such changes or additions of columns, or 4 MiB of definitions, have followed, the event can only be discarded;
  - the interval of a later deletion that may cover the row, and cannot be applied exactly any more. Such events can only be
    discarded. If a column of the condition has since been dropped or widened, or if more than 1,000 deletions have followed, the rows
    that cannot match are still replayed. For a widened number, a list or a range of values tells which. After 4 MiB of later
    conditions, all rows of the interval are held back. So are those in and between the oldest replacements, after 1,000 deletions.
- An empty record of Kafka that was rejected before the upgrade to 0.3.1 was finished is never replayed, since it may be a tombstone.
- A batch is refused and tried again if a deletion or a replacement of its time comes while it is being read. If `__time` has been
  read in several ways since the rejection, one of any time does that.
- Deletions and replacements from before the upgrade to 0.3.1 was finished cannot be applied. A replay is refused if the table still
  knows of one. If the table cannot rule one out, the replay needs `--yes`, and it is for you to repeat them afterwards.
- An event from before that upgrade was finished is judged as if the definition at the finish had rejected it.
