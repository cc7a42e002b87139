# Open replacement holds up erasure

**How it showed.** In a table with a key, erased rows that were streamed since a replacement began stay in their files for as long as that load is
open.

**Found by** the independent search for bugs at 92073b48.

**Cause.** By reading: crates/catalog/src/keyed/fold.rs, Table::unneeded_segments, keeps every seal above an open replacement's fence as it is. A
table without a key rewrites such a seal (`PurgeSeal`), which Table::perform_with_key refuses.

**Fix.** When a deletion waits for such seals, the changes from the replacement's fence on are folded into a second set of bases
(crates/catalog/src/keyed/spared.rs). Those stand for the seals, which can then go. If the replacement finishes, the table goes on from them instead
of from empty bases, and otherwise they are dropped.

Two other ways were rejected. Rewriting a seal without the rows would let an older change of the key win. Abandoning the replacement would keep a long
one from ever finishing while erasures keep coming.

**Test.** The script of this name. It also compares the rows around a replacement that finishes, and around one that is abandoned.

**Cost.** One further fold for each run of deletions during a replacement, and two fields in format 10.
