# The stuck drain of an ingester showed no problem

**How it showed.** The drain of the last ingester never ended, and the status had no `problem`.

**Found by** following up a lead that the fixes for 0.4.1 had left.

**Cause.** Only the drains of servers were examined.

**Fix.** A draining ingester that has partitions gets a problem while no other is available.

**Test.** The script of this name.

**Cost.** Not measured.
