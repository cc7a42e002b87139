# After an ingester's restart, a table with `dedupe` stopped reading for good

**How it showed.** A topic had gained a partition. An ingester was killed and came back at once, and no partition of the table saved another event.

**Found by** a fresh seed of the simulation: 8157390 at 0574506e.

**Cause.** The new process fetched the ids of two partitions before it knew of its predecessor's last checkpoints. A partition with outdated ids answers no other's question.
It would notice that they are outdated only after its own question was answered, so the two waited for each other, and all others for them.

**Fix.** A partition watches its own ids while it waits, and reads again once they are outdated (`ingest/src/dedupe/reader.rs`). Fetching them anew beside the running reader was
turned down, since that reader is still at its old offset.

**Test.** `partitions_with_outdated_ids_do_not_wait_for_each_other` in the simulation.

**Cost.** None was measured.
