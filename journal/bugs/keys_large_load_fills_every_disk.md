# A large load filled every disk

**How it showed.** After a load of 185 MiB into servers of 100 MiB, every query and fold failed.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Each file of changes has rows of every bucket, and each server kept all of them whole.

**Fix.** If a base needs more than a quarter of a server's capacity from elsewhere, it is read and folded in parts, each from copies of only
its own rows (`server/src/keyed/parts.rs`). Reading ranges was turned down, since a string column's dictionary would still come whole.

**Test.** The script of this name.

**Cost.** In that case every part fetches all the files, and nothing is cached, so the time grows with the square of the load. Otherwise a
piece only sums its files' sizes.
