# Where partials are cached, and how a window slides

## The problem

A dashboard asks the same question every few seconds with both ends of its window moved. A cache of results never hits.
A cache per file (Druid's) hits for history, but still sends a request to every node that has a file in the window,
merges hundreds of partials, and is voided by each compaction.

## The design

The broker keeps, for each scan and window, two partials: a short *edge* from `from` to an anchor, and the *body* from
the anchor to `to`. Each is named by an interval and the catalog versions at which it is known to be right.

The catalog remembers which time each recent commit added rows to (`Table::plan_appended`). To bring a partial up to date
the broker reads the time that `to` has gained, plus the offsets that were saved since, in the old interval. Late events
are therefore merged in, not a reason to start again. Seals, handoffs and compaction change no rows and are not in that
record. A replacement or a deletion is, and voids what it touches. Nothing is ever invalidated by a message.

Two details matter more than they look:

- **Sealing stays 30 s behind the stream.** The newest seconds are then in small batches that each hold about a second,
  so "the second that the window gained" costs a few small batches. In a seal, sorted by key, it would cost the whole seal.
- **Anchors are staggered by a hash of the scan.** Otherwise every one-hour dashboard would start again in the same second,
  every ten minutes.

Subtracting the rows that leave the window would avoid the edge, but does not work for MIN, MAX or sketches.
