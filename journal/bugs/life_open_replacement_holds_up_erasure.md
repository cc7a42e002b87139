# An open replacement held up the erasure of streamed rows

**How it showed.** Events were streamed into the interval of a replacement that had begun and not finished. A deletion hid them, but their
files were not rewritten for over 336 s. A load stays open for as long as it stages files, so the wait had no bound.

**Found by** a tester of a table's life.

**Cause.** A replacement spares the events that were saved after its start, and tells them by their offsets. Every rewrite forgot offsets, so
`Table::is_frozen` kept all jobs away from such a seal.

**Fix.** Such a seal is purged by a job that keeps the offsets (`Cut::Seal`), and its outputs are seals again (`TableOp::PurgeSeal`). Tombstones go
by a seal's offsets and not by its age, so that commit lists the outputs as spared by those that the job has applied.

**Test.** `testing/bugs/repro/life_open_replacement_holds_up_erasure.py`, and `seals_that_are_purged_under_open_replacements_keep_each_visible_row`.

**Cost.** Format 8 has one more operation and one more kind of cut.
