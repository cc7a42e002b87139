# The catalog was trimmed up to a damaged snapshot

**How it showed.** In seed 1000062 of the simulation, a snapshot was damaged, and after later losses of power no node could read the
catalog: the commits before that snapshot were gone, and there was no newer one.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** A trim went by the names of the two newest snapshots. If the older is damaged and the newer is not durable yet, a loss of power
leaves neither. That is inferred from the seed's log, which does not show each trim.

**Fix.** A trim first compares the snapshot that it trims up to with its checksum, and otherwise waits for the next one.

**Test.** `no_commit_is_trimmed_for_the_sake_of_a_damaged_snapshot`.

**Cost.** Each snapshot is read once. A damaged one is read again at each try, until a further one has been stored.
