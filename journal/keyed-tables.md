# Tables with a key

## The problem

Campaigns change and conversions are corrected, but a table only grows, so a campaign that was deleted from its topic stays active. A table with a `key` should show one row for each key: that with the
highest `version`, and among equals the one saved last, unless it is a deletion. The aims on 16 cores, with 100 million keys and 200,000 skewed changes a second, are bounded memory, and scans that take
at most 1.5 times those of a plain table.

## The rules

[testing/models/keyed_tables.py](../testing/models/keyed_tables.py) has seven rules, and checks both designs below against one key's history, in all 146508 states of four changes with compactions, erasures
and forgotten deletions. Each rule is needed. It has no replacements, no summaries, and no deletion without a version.

- **The rank must be stored.** Compaction drops `__offset` and reorders files. A checkpoint does not know its commit's version, so the tail entry must record it, and merges and seals must write it into a hidden column.
- **An erasure cannot be a tombstone with a condition.** That would uncover an older row which does not match. It must find the winners that match, and save deletions of their ranks.
- **Time prunes nothing until the winner is known,** since a key's rows can have any `__time`.
- **Kafka's record without a value has its key's newest version,** which only the second design knows when it is saved.

## Choosing the winner when reading

Files are cut into ranges of the key's hash, and sorted by it. Each range has a *base* with one row for each key, and newer *deltas*. A piece of a plan is a whole range, so one node must hold its base, its deltas and its share of every tail.
That node looks the deltas' keys up in the base, which gives each file a mask, and caches the masks by version. A new checkpoint costs only its own look-ups.

- Files: `catalog/src/{plan,choose,timeline}.rs` (pieces by range), `coordinator/src/placement` and `upkeep` (ranges stay together, and are folded), `ingest/src/seal.rs` (cut by range), `broker/src/route.rs`, and a new `scan/src/winners.rs`.
- For it: ingestion stays independent for each partition, and no new state has to survive a crash.
- Against it: every holder of a range needs every tail, and each replica repeats the look-ups. A node that takes over is slow until it has its masks.

## Marking dead rows when writing

One *resolver* for each range of hashes has an index from key to rank, file and row. It reads each round of checkpoints, and commits a file of the rows that died. Queries pin the last resolved round, and scan any file
anywhere with its mask. The dead rows are also what summaries and cached results must subtract.

- Files: `catalog/src/tail.rs` (an offset `resolved`), a new `catalog/src/dead_rows.rs`, `history.rs` (a compaction carries marks over), `corrections.rs`, a new `server/src/resolve`, `scan/src/select` (a mask beside the tombstones), and `broker/src/freshness`.
- For it: plans, placement and mirrors stay as they are, and a scan costs one more bit a row.
- Against it: about 32 bytes a key, which is 3.2 GB for the aim and must be rebuilt at a takeover. A change takes a second commit to show, and "saved" no longer means "visible". Every seal and compaction renumbers rows.

## What to build first

Both need `key`, `version` and `deleted` in `types/src/table.rs`, the rank, the key's hash from `decode/src/ids.rs`, and a scan that takes a mask. With a single range, the first design then serves dimensions of a few million keys, and is
the reference for the second. Compare them on a scan just after a change, on a takeover, and on the bytes that a change writes.
