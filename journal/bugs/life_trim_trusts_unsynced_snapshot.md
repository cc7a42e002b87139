# The catalog was trimmed for the sake of a snapshot that was not durable

**How it showed.** In seed 920158 of the simulation, a snapshot's write failed after it had got its name. The power was then lost, and one other
snapshot was damaged. No node could read the catalog again.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** A trim keeps two snapshots so that either may be damaged, but it took any listed name for the newer one. The loss of power took that
file, which left one snapshot and none of the commits before it. A damaged newer one was not noticed either.

**Fix.** Before a trim, both snapshots are compared with their checksums and written again, which makes them durable.

**Test.** `no_commit_is_trimmed_for_the_sake_of_a_snapshot_that_a_loss_of_power_would_take`, and a second case in
`no_commit_is_trimmed_for_the_sake_of_a_damaged_snapshot`.

**Cost.** Each snapshot is read twice. In a bucket it is also uploaded twice more; in a directory only the directory is synced. Not measured.
