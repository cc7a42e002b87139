# A quiet partition kept its ids for ever

**How it showed.** The hashes of 50,000 erased events stayed in deep storage.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Only a record moved a partition's time.

**Fix.** A leader that has measured 1.25 times `within` and `--pack-lifetime` without a record commits `IdChange::Expire`, if the built-in
log has nothing unread or the topic is no longer read. Moving the time by a wall clock was turned down, since a leap would empty the window.
For a topic that is read it stays open: see `keys_quiet_partition_lets_delayed_repeat_through`.

**Test.** The script of this name. The simulation checks that no such commit is early.

**Cost.** A new epoch begins the wait again. It needs format 10.
