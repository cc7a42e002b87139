# A rebuilt file of ids dropped true events

**How it showed.** Three events of a Kafka table were dropped as repeats 15 s or more after their originals, with a window of 10 s. No release had this.

**Found by** the simulation's seed 8167759, at 0574506e.

**Cause.** Kafka's stamps are held against the reader's clock, and a merged file of ids kept one range of that clock for all its checkpoints. When the file was rebuilt, a wrong stamp
fell into the range, though it had been in the future when it was read. So the ids after it were kept for too long. Records without stamps all got the last checkpoint's time.

**Fix.** `IdFile::later_readers` has each checkpoint's first offset, clock and `within`. A rebuild changes to each in turn, and looks no further ahead than that checkpoint's end.
The simulation damages such files again.

[Two further differences](keys_rebuild_of_ids_misses_stamps.md) were closed later.

**Test.** The three `a_rebuild_` tests in `crates/ingest/src/dedupe/gate.rs`.

**Cost.** 24 bytes of the catalog's memory for each checkpoint of a Kafka table with `dedupe`, until the first checkpoint after its handoff. Format 10 changed.
