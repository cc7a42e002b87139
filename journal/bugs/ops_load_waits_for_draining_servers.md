# A load waited for draining servers

**How it showed.** While all servers were draining, a load from a bucket hung.

**Found by** following up a lead that the fixes for 0.4.1 had left.

**Cause.** The load took draining servers for silent ones, for which it waits ten minutes.

**Fix.** Once all servers have been draining for 10 s and run none of its parts, the load fails and names the ways out.

**Test.** The script of this name.

**Cost.** Not measured.
