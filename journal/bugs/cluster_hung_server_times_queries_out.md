# While one server's scans hung, large queries ran into their deadline after the first five

**How it showed.** With a server's scan threads stopped, the sixth query of 36 million rows and those after it timed out. The other server had all rows.

**Found by** the search for bugs at 665e1bf.

**Cause.** A node that answers pings was hedged only out of a budget, which has five hedges for large requests. It was then avoided for just 250 ms.

**Fix.** A request is *overdue* after 1 s plus four times as long as it should take, or a quarter of its query's timeout (`broker/src/gather/hedge.rs`).
It is then hedged without budget, unless most nodes of that role are overdue too, or another node took over half as long for the same scan. Then the
load or the scan is to blame, and repeating the work would make it worse. A node that is overdue or loses is avoided for four times as long as it was waited for, up to 16 s.

**Test.** `cluster_hung_server_times_queries_out.py`, and the test in `hedge.rs`.

**Cost.** A scan that is costly for its rows, and runs on few nodes while others are idle, may be done [twice](cluster_hedges_spread_deadly_query.md). Not measured.
The status still shows the hung server as `up`. The later stages of a partitioned group-by have [a fix of their own](cluster_hung_server_stalls_group_by.md).
