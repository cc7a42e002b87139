# A join waited for a server that had all but stopped

**How it showed.** Beside a server that ran for 10 ms in each 300, a join passed its deadline, although it took seconds when that server was dead.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Only two seconds of silence gave a server up.

**Fix.** While a server runs tasks, the broker pings it. After eight slow pings in a row, its tasks go to the others. A query does that once, since
more slow servers mean that the broker or the whole cluster is slow. Running every late task a second time was turned down: a task is mostly late for
its key, and not for its server.

**Test.** The script of this name.

**Cost.** Ten pings a second for each server and running stage. Not measured.
