# Dead servers used up a file's tries

**How it showed.** With ten of twelve servers gone, a broker's first queries of cold rows got 503.

**Found by** the search for bugs at 665e1bf.

**Cause.** A file had eight tries, and a server that refused the connection used one.

**Fix.** Only a server that replies does. Each of the others is still asked only once.

**Test.** `testing/bugs/repro/cluster_dead_servers_use_up_read_throughs.py`.

**Cost.** A query for a file that nobody can read fails later if many servers are dead.
