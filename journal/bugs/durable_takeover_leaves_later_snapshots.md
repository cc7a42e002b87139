# After a takeover, nodes started from a snapshot of the lost commits

**How it showed.** A catalog in files had lost its newest commits. The takeover succeeded, and then no node could read the catalog.

**Found by** a tester of the operator's tools.

**Cause.** A catalog that stayed in files kept its folder of snapshots, and nodes start from the newest one, which lay beyond the head.

**Fix.** If there is such a snapshot, the new owner gets a folder of its own, as it does with etcd.

**Test.** `testing/bugs/repro/durable_takeover_leaves_later_snapshots.py`.

**Cost.** None.
