# An old leader committed a new function

**How it showed.** A deletion with `SUBSTRING` through a new broker made its table unreadable for 0.2.

**Found by** the search for bugs at 665e1bf.

**Cause.** Only the leader checked an operation against the cluster's format, and a leader of 0.2 knows of nothing newer.

**Fix.** The broker checks each operation before it proposes it.

**Test.** `testing/bugs/repro/upgrade_old_leader_commits_new_function.py`.

**Cost.** None.

**Later.** The script starts from 0.3.1, since [0.2 can no longer run beside new nodes](../older-formats.md).
