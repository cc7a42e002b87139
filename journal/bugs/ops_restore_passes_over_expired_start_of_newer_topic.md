# A restore passed over the expired start of a newer topic

**How it showed.** A Kafka table that was created after the backup came back with 40 of its 100 events, and said nothing.

**Found by** an independent test of the restore.

**Cause.** `earliest` means the first record that a topic has now, also when the creation is repeated.

**Fix.** With `--identity`, or in a held table, it means offset 0. So a partition whose start has expired stops, and says so. The first start cannot be logged with the
creation, since a topic may not exist yet.

**Test.** The script of this name.

**Cost.** A partition also stops if its start had expired before the table was first created. `baton table skip` then loses nothing.
