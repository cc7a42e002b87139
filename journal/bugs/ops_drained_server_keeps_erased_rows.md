# Drained server keeps erased rows

**How it showed.** baton node drain says that a server "holds nothing, and can be stopped" while all its segments are still on its disk, so a retired
disk keeps every row, also those erased later.

**Found by** a later independent test of the operator's tools.

**Cause.** By reading: `gather` in crates/coordinator/src/status.rs calls a server drained once the catalog places nothing on it. Its copies are
deleted only `--release-delay` later, by which time the operator has stopped it, as the command advises.

**Fix.** Open. No fix has been tried yet.

**Test.** The script of this name, which is expected to fail.

**Cost.** None so far.
