# The export of a large join failed when a server died

**How it showed.** A server was killed after the first rows had come, and the export ended with `unavailable`.

**Found by** the independent search for bugs at 92073b48.

**Cause.** The result waited on the servers until the client read it. Rows that are made again may come in another order, so what had been sent could
not be told from the rest.

**Fix.** The broker first copies the whole result to a nameless file with checksums (`drive/spool.rs`), and starts that over if a server is lost. Only
then does it send rows, and the servers are free meanwhile. Skipping the partitions that had been sent was turned down: it is right only for inputs
that are sure to come out the same.

**Test.** The script of this name.

**Cost.** The first row comes after that copy. A result that would take over half of the broker's free disk is sent as it comes, and then still fails
with a server. Speed not measured.
