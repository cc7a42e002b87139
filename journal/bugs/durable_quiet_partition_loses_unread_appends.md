# A quiet partition lost the unread appends of an older disk

**How it showed.** The log ran on a copy of its disk from the same run. A busy partition stopped, but a quiet one acknowledged 5 events while no ingester ran.
With the right disk back it read on without them, and its status said nothing.

**Found by** a tester of the fix for [durable_stopped_quiet_partition_takes_appends](durable_stopped_quiet_partition_takes_appends.md).

**Cause.** An append was checked only against its own partition's history, all of which the older disk has. The right disk has no trace of it.

**Fix.** No run of the log takes a partition's appends until the catalog names that run for the partition. The log answers the first one with a `NewRun`, the
broker commits that, and sends the append again. A disk that does not know the run stops the partition, by the check that readers always made.
The events are still only on the other disk, but the operator is told, and can bring it back. This needs format 9.

The run goes into `Tail::log`, and the commit starts a new epoch. Otherwise a checkpoint that was read earlier would put the old run back, and a reader that
had slept through the run would never expect it. A run is made durable before it is recorded, or a full disk and a crash would stop the partition for nothing.

| Turned down, on paper | Why |
|---|---|
| Refusing all appends while any partition has stopped for another disk | One forgotten table holds up the others, and nothing stops while no ingester runs |
| One record of the run for the whole cluster | One commit for each restart, but every partition would stop, also those that took no append |
| A note in deep storage, which needs no coordinator | A second record beside the catalog, which somebody must poll and reconcile with checkpoints and skips |

**What remains.** A copy that was taken during a run knows that run. So going back to it still loses, unseen, the run's later appends if none of them was saved.
That is the loss of the log's one disk, which the guide names.

**Test.** The script, and 150 seeds of `testing/sim/src/swapped_log.rs`, in which copies of the disk take turns while ingesters are paused. Without the fix, seed 0 fails. All other seeds
with the built-in log now append in the same way.

**Cost.** After a restart of the log, each partition's first append takes one commit, and so needs a leading coordinator. Repeats do not. Later appends cost what they did.
`durable_lone_log_prefers_stale_token` had used a new append to show that a restarted log accepts its brokers while no coordinator runs, and could no longer tell.
It now sends a repeat, in the same 15 s, and fails when its own bug is put back.
