# A takeover left erased values in the former owner's snapshots

**How it showed.** After a takeover of a catalog in files that had lost commits, an erased address stayed in the former folder of snapshots for good.

**Found by** a review of the fix for [durable_takeover_leaves_later_snapshots](durable_takeover_leaves_later_snapshots.md).

**Cause.** The new owner has a folder of its own, and trimmed only that. With etcd the guide left the others to the operator.

**Fix.** Each trim after a takeover also deletes the snapshots of former owners, and the commits that were set aside behind a gap. By then the
new owner has two intact snapshots of its own.

**Test.** The script.

**Cost.** A few more requests for each trim. To go back to a former catalog after that, its snapshots must come from a backup, as its segments must.
