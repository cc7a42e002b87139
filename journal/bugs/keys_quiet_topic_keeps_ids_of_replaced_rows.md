# Quiet topic keeps ids of replaced rows

**How it showed.** A quiet Kafka partition still keeps the hashes of dedupe's ids for ever, if their rows were removed by a replacement.

**Found by** an independent check of the fixes.

**Cause.** By reading: `IdWindow::erased_below` (catalog/src/id_window.rs) is set only by `deletions_since`.

**Fix.** Open. None has been tried yet.

**Test.** The script of this name, which is expected to fail.

**Cost.** None so far.
