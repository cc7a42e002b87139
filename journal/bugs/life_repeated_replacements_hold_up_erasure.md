# A day that kept being replaced held up the erasure of its neighbours

**How it showed.** One day was replaced more often than `--rollback-window`. A deleted person's rows of the day before stayed in the file that had both days.

**Found by** a test of the operator's tools.

**Cause.** No job rewrote a segment that lay under a replacement which could be undone. Each new replacement lay over it again, though an earlier one
had hidden the same rows for good. That held up its roll-up and the purge of its expired rows too.

**Fix.** A replacement freezes a segment only in time that no final tombstone hides whole (`is_frozen_by_tombstone` in `crates/catalog/src/history.rs`).

**Test.** `testing/bugs/repro/life_repeated_replacements_hold_up_erasure.py`.

**Cost.** It takes effect with format 8, since a node of an earlier release would refuse such a commit.
