# A repeat that waited for the log's disk counted twice

**How it showed.** The built-in log's disk hung for longer than `within` and `--pack-lifetime` together. An append that had arrived just before was then stored, though it repeated an event of a second earlier.

**Found by** fresh seeds of the simulation: 5070936, 7783640 and 7786560 at 0574506e. No release has the bug.

**Cause.** The log stamps an append before it writes it, and lists it only afterwards. So the partition seemed quiet and read to its end, and its ids expired.

**Fix.** The ingester learns the end from an empty append, which waits behind all stamped ones and settles any write whose outcome was unknown. If the log's run is not
recorded yet, it has taken no append, and recording it begins a new epoch, which voids the expiry. Making the list itself wait was turned down, since brokers judge freshness by it.

**Test.** `a_repeat_that_waited_for_the_logs_disk_is_dropped` in the simulation.

**Cost.** One small file in the log whenever a partition has fallen quiet. Its ids stay while the log cannot write.
