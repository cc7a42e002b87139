# After a rollback with etcd, a second upgrade was refused

**How it showed.** New nodes said that deep storage was an old copy. The audit of an upgrade found it.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** The fix of [durable_copy_of_deep_storage_joins_live_etcd](durable_copy_of_deep_storage_joins_live_etcd.md) recorded the
last pulse in etcd. Coordinators of the earlier release removed that pulse's note as stale, without moving the record on.

**Fix.** The last pulse is recorded only once the upgrade is finished.

**Test.** `testing/bugs/repro/upgrade_again_after_rollback_with_etcd.py`, which needs a binary of 0.2.

**Cost.** Until then a copy of deep storage is not told from the original, as before.
