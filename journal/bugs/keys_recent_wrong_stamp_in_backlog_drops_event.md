# A recent wrong stamp in a backlog drops a true event

**How it showed.** With `within` at a minute, the second of two events 73 s apart was dropped. A record just before the first had the present time as its stamp.

**Found by** the simulation, once its check of wrong stamps was narrowed.

**Cause.** A stamp that is under 10 s old when it is read passes for a live record's. The records after it then count as late, and their ids are kept from it on.

**Fix.** None yet. [One attempt](../dedupe-time.md) mended one of two seeds, and was taken out: a live record among a slow producer's late ones gives the same stamps,
and there the repeats would count twice. The simulation's check still allows this case.

**Test.** The script of this name, which is expected to fail.

**Cost.** None so far.
