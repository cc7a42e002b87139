# Commits went into an empty mount point

**How it showed.** With an empty folder mounted over deep storage, a deletion was acknowledged, and undone when the mount was
back. If the nodes kept running, the sequence got a gap that no new node could read past.

**Found by** the search for bugs at 665e1bf.

**Cause.** The catalog in files did not go through the guard, `FileSequence::append` never looked for the commit before, and
`DirStore` made missing folders anew.

**Fix.** Two rules. A directory store is *anchored* at `cluster/owners` when a node joins (`Store::anchor`): each write and
listing checks, before and after, that this folder has the inode that it had then, and a missing file counts as missing only if it
has. That also covers an old copy under the mount point. And a commit requires the one before it in the same store, as in etcd.

**Test.** `testing/bugs/repro/durable_lost_mount_takes_commits.py`, and `a_directory_that_is_not_the_anchored_one_...` and
`a_catalog_that_lacks_a_confirmed_commit_...` in `crates/storage/tests/identity.rs`.

**Cost.** Three `stat`s for each write to a directory, and one more read for each commit in files, beside those that it already
made (a GET in a bucket). Nodes must be restarted if the directory is replaced by a copy, and inode numbers must be stable. If
both files of the newest commit are lost, a running cluster now stops committing, where it used to go on behind a gap.
