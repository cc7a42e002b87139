# A table's admin filled the catalog with deletions

**How it showed.** 100 KB of requests took the coordinator past its memory, and again after each restart.

**Found by** the search for bugs at 665e1bf.

**Cause.** One change had a limit, but nothing limited what many changes left in the catalog.

**Fix.** `catalog/src/size.rs` measures the parts of a table that clients can grow: tombstones, definitions and open loads. Each has 64 MiB, and
8 MiB once the catalog has 256 MiB. Tables and grants stop at 384 MiB. Only an op that adds to a full part is refused, and drops have room of their own.
That also bounds `earlier_definitions`, staged files and row filters. Users, skips, receipts and long queries had limits already.

A catalog that an earlier release has let grow beyond a node's memory still needs a node with more, until the table has been dropped.
Nothing limits the number of segments.

**Test.** The script; `catalog/tests/size.rs`; `testing/audit/run --hostile`.

**Cost.** New refusals. The leader walks over the part that an op adds to, and over all parts for a new table, a grant, or a part of over 8 MiB. Not measured.
