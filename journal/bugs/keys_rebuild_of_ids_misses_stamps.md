# A rebuild of ids missed some timestamps

**How it showed.** `keys_ids_without_timestamps_cannot_be_rebuilt` failed twice in CI, under load: the partition waited for an operator. A rebuild that succeeded could give ids other
times, so that a repeat counted twice or a true event was dropped.

**Found by** CI, a reading of the rebuild, and [an independent test](keys_rebuilt_ids_let_repeat_through.md).

**Cause.** Checkpoints are merged by age, and files of ids by number. On a slow machine a file therefore begins in the middle of a tail entry, and the rebuild missed a run of equal stamps
that began before the file. It also passed over entries without rows, whose stamps move the partition's time, and looked ahead only within one fetch.

**Fix.** A rebuild goes by each record's stamp, also in entries without rows, but not in a skip's gap. It gives an id its time only once the stamps that can affect it have been fetched.
Equal stamps in a row are one run across fetches, at first and in a rebuild, so the sizes of fetches change nothing.

**Test.** The script of this name, whose two halves each fail without the fix, and the `a_rebuild_` tests in `crates/ingest/src/dedupe/gate.rs`.

**Cost.** A rebuild also reads the records of entries without rows.
