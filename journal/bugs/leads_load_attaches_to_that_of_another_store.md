# A load attached to the load of the same address in another store

**How it showed.** The first load's requests were signed with the second store's keys, and it failed.

**Found by** the independent search for bugs at 92073b48.

**Cause.** The name by which a command finds its running load left the endpoint out.

**Fix.** `Servers::ask` adds the store to that name: the endpoint, or Amazon's region.

**Test.** The script of this name.

**Cost.** A load that the command of 0.4.0 left running is not attached to. Speed not measured.
