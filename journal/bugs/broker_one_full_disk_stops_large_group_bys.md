# One server's full disk failed large group-bys

**How it showed.** With one of two disks full, large group-bys got 400 `too_large`, though the other server had the rows and the
room.

**Found by** the search for bugs at 665e1bf.

**Cause.** A node reported its own full disk as the query's fault. It reported a failing disk, and damaged groups, as overload,
which long queries tried again for good on the same node.

**Fix.** All three are `ScanError::Disk`, a failure of the node, so the pieces go to their other holder. Partitions that a node
fails to merge are offered to three others. A disk that has lost or damaged a run takes no more for a minute, so that a group-by
which starts again goes elsewhere. Chunks from disk are checked before they are sent, so that the damage is blamed on the right
node.

**Test.** The script, and `a_disk_that_fails_is_the_nodes_fault_and_one_that_has_lost_a_run_takes_no_more`.

**Cost.** If no node has room, the error is a 503 that names the disk, and no longer a 400. Spilled chunks that travel are checked
twice. Not measured.
