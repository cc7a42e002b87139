# Stopping a broker through systemd failed its queries

**How it showed.** Running queries got 500 at once, whatever `--stop-delay` was.

**Found by** the search for bugs at 665e1bf.

**Cause.** The unit had no `KillMode`, so systemd signalled the SQL workers too.

**Fix.** The unit has `KillMode=mixed`. It also has `OOMPolicy=continue`, so that a worker which is killed does not stop its
broker.

**Test.** `testing/bugs/repro/upgrade_systemd_stop_kills_workers.py`, which sends the signals that the unit asks for. A real
systemd was not run.

**Cost.** None.
