# Objects that were compacted under new names loaded again

**How it showed.** Their rows counted twice.

**Found by** an independent test of the loads.

**Cause.** A plain folder has no log that says which objects replace which.

**Fix.** A refusal once loaded objects have vanished was turned down: a bucket's lifecycle rule and an inbox that is emptied look the same, and are far more
common. Overlapping times do not tell them apart either. The rows do. A table keeps the least hash among each object's rows, and a load compares the 32 least of
each new object with those of the folder's loads that have lost an object. However old objects are shuffled into new ones, the least row of all is the least of
an object on both sides. Still unseen are a compaction whose originals are still there, one that changes the rows or the address that is loaded, objects that
were loaded before the finish of the upgrade, and a new object in which nearly all rows are new: with a tenth old, once in 30.

**Test.** The script of this name.

**Cost.** A load from a bucket hashes each value, which was not measured. The catalog has 17 more bytes for each object. An inbox with equal rows needs
`--allow-repeats`.
