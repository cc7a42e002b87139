# A job that had been made smaller failed for ever

**How it showed.** After one restart of a server, the purge of a leaf failed with "outgrows a job's memory" on healthy servers.

**Found by** the search for bugs at 665e1bf.

**Cause.** Each death divided the job's memory by four for as long as its segment lived, and a leaf has no smaller steps.

**Fix.** Each failure of a shrunk job on a server that stays alive takes one shrink back. The pauses after deaths still grow.

**Test.** `testing/bugs/repro/cluster_restart_starves_job_for_good.py`.

**Cost.** A job that really kills servers may get its memory back and kill another, at most as often as those pauses allow.
