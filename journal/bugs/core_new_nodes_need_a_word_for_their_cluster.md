# New coordinators ran on an old copy

**How it showed.** They did although the servers had kept their disks.

**Found by** the fixing of `known_empty_folders_run_on_old_copy`.

**Cause.** Only coordinators and brokers noted confirmed changes.

**Fix.** See [that bug](known_empty_folders_run_on_old_copy.md).

**Test.** The script of this name.

**Cost.** See there.
