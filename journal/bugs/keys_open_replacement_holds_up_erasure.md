# Open replacement holds up erasure

**How it showed.** In a table with a key, erased rows that were streamed since a replacement began stay in their files for as long as that load is
open.

**Found by** the independent search for bugs at 92073b48.

**Cause.** By reading: crates/catalog/src/keyed/fold.rs, Table::unneeded_segments, keeps every seal above an open replacement's fence as it is. A
table without a key rewrites such a seal (`PurgeSeal`), which Table::perform_with_key refuses.

**Fix.** Open. No fix has been tried yet.

**Test.** The script of this name, which is expected to fail.

**Cost.** None so far.
