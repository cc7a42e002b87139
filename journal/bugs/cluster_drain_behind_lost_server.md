# A drain beside a lost server never ended

**How it showed.** With three replicas on three servers of which one was lost, the drain of another did not end.

**Found by** the search for bugs at 665e1bf.

**Cause.** Only the first holder that did not count was asked whether it could go without a replacement, and that was the lost
one.

**Fix.** The draining holder is asked.

**Test.** `testing/bugs/repro/cluster_drain_behind_lost_server.py`.

**Cost.** None.
