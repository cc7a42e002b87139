# Jobs for a dead server counted as having killed it

**How it showed.** One server was killed while it had no job, and the status said that two had died under a job, which was set
aside. In the simulation, four such deaths put a roll-up off for 600 s.

**Found by** the search for bugs at 665e1bf.

**Cause.** Every failed connection counted, though a dead server counts as up for 1.5 s. Segments also inherited the highest count
of any that shared a job with them.

**Fix.** A server must answer a ping before it gets a job. Each segment keeps the set of the servers' runs that ended under its
own jobs, so one death counts once.

**Test.** `testing/bugs/repro/cluster_dead_server_counts_as_deaths.py`.

**Cost.** One round trip for each job.
