# One hung disk held up handoffs

**How it showed.** With one replica, a server whose writes hung held up most partitions, and showed no problem.

**Found by** the search for bugs at 665e1bf.

**Cause.** A handoff waited 20 s for the one server that it had chosen, and then chose it again.

**Fix.** While no server has a new file, another is asked after 3 s, and a third after 9 s. A server reports a write that takes
over 10 s.

**Test.** `testing/bugs/repro/cluster_hung_disk_stalls_handoff.py`.

**Cost.** While deep storage is slow, a new file may be read by up to two more servers.
