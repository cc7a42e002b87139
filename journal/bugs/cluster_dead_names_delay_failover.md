# Dead nodes' names delayed the next failover

**How it showed.** With half of the registered nodes gone, one outage of etcd made the next failover take about as long.

**Found by** the search for bugs at 665e1bf.

**Cause.** Each wish to claim without a majority doubled the next wait, and only a majority reset that.

**Fix.** It is also reset once the nodes that a standby hears have had another leader for 2 s.

**Test.** `testing/bugs/repro/cluster_dead_names_delay_failover.py`.

**Cost.** None.
