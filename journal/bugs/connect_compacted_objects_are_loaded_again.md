# Objects that were compacted under new names loaded again

**How it showed.** Their rows counted twice.

**Found by** an independent test of the loads.

**Cause.** A plain folder has no log that says which objects replace which.

**Fix.** A refusal once loaded objects have vanished was turned down: a bucket's lifecycle rule and an inbox that is emptied look the same, and are far more
common. Overlapping times do not tell them apart either. The rows do. A table keeps a hash of each object's first row. Once one of a load's objects has left the
folder, later loads look for that load's marks among all their rows. A first design (dd876b0d) compared only the least hashes of each object, and [missed too
much](connect_compaction_with_mostly_new_rows_counts_twice.md). Still unseen are a compaction whose originals are still there, one that changes the rows,
another address or user, objects that were loaded before the finish of the upgrade, and those before the latest 50,000 that have gone.

**Test.** The script of this name.

**Cost.** A load from a folder that has lost objects hashes each value, which was not measured. The catalog has 36 more bytes for each object. An inbox with
equal rows needs `--allow-repeats`.
