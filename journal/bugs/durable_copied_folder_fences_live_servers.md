# A copied cluster fenced the original's servers

**How it showed.** After `baton up` on a copy of a running cluster's folder, the original's servers refused their own leader.

**Found by** the search for bugs at 665e1bf.

**Cause.** The copy's coordinator heard its own servers by name, and called them at the addresses in its catalog, which were the
original's.

**Fix.** A node counts as up only once it is registered with the address that its heartbeats give.

**Test.** `testing/bugs/repro/durable_copied_folder_fences_live_servers.py`.

**Cost.** A node that has changed its address gets work one commit later.
