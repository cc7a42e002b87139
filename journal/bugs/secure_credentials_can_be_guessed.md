# A table's admin could test guesses at its Kafka password

**How it showed.** An update got 200 with the right password, and 403 with a wrong one.

**Found by** the search for bugs at 665e1bf.

**Cause.** The values that were sent were compared with the stored ones, to see whether they changed.

**Fix.** No value is compared. Anything but `(hidden)` for each stored name needs an admin of the cluster.

**Test.** The script, and `types/tests/secrets.rs`.

**Cost.** A table's admin can no longer apply a table file that spells its credentials out.
