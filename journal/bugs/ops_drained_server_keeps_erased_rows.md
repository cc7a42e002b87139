# Drained server keeps erased rows

**How it showed.** baton node drain says that a server "holds nothing, and can be stopped" while all its segments are still on its disk, so a retired
disk keeps every row, also those erased later.

**Found by** a later independent test of the operator's tools.

**Cause.** By reading: `gather` in crates/coordinator/src/status.rs calls a server drained once the catalog places nothing on it. Its copies are
deleted only `--release-delay` later, by which time the operator has stopped it, as the command advises.

**Fix.** A server that is up counts as drained only once an inventory during this drain has found no file. That inventory also empties and turns off
its cache of cold rows on the disk. A server that is down cannot be asked, so its problem and the command say that its disk may still have rows.

**Test.** The script of this name.

**Cost.** A drain takes `--release-delay` longer, and as long as the server needs to check each original before it deletes its copy. Before `baton
upgrade finish`, the cache of cold rows stays for up to an hour.
