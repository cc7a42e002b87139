# A job went back and forth between two sick servers

**How it showed.** Two of four servers could not write to deep storage, and an erasure was never carried out.

**Found by** the search for bugs at 665e1bf.

**Cause.** Only the last server on which a job had failed was avoided.

**Fix.** A job goes to a server on which it has not failed, or else to the one where that is longest ago.

**Test.** `testing/bugs/repro/cluster_job_alternates_between_two_sick_servers.py`.

**Cost.** None.
