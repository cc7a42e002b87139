# A node aborted when it could not write its log

**How it showed.** With a full disk under `baton up`, nodes died at their first warning, and could not start again.

**Found by** the search for bugs at 665e1bf.

**Cause.** The logger reported a failed write with `eprintln!`, which panics.

**Fix.** Such lines are dropped. `baton up` also no longer writes a layout that has not changed, so it resumes on a full disk.

**Test.** `testing/bugs/repro/durable_full_disk_aborts_nodes.py`.

**Cost.** Lines that cannot be written are lost.
