# Files went into an empty mount point

**How it showed.** A load in the 2 s after the mount was lost was confirmed, also with etcd. Its file was gone when the mount was
back.

**Found by** the search for bugs at 665e1bf.

**Cause.** The guard let new files pass on its last read of the owner, and reads were not guarded at all.

**Fix.** The anchor of [durable_lost_mount_takes_commits](durable_lost_mount_takes_commits.md), which is checked at each call.

**Test.** `testing/bugs/repro/durable_lost_mount_takes_files.py`, and `a_directory_that_is_not_the_anchored_one_...` in
`crates/storage/tests/identity.rs`.

**Cost.** See there.
