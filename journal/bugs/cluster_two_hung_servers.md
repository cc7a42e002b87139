# While two servers' scans hung, a large query ran into its deadline at once

**How it showed.** With the scan threads of two of three servers stopped, queries of 120 million rows timed out.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** A request of over 30 million rows was hedged only once no other node worked on such a request of the same scan, so the two waited for each other.

**Fix.** An [overdue request](cluster_hung_server_times_queries_out.md) is hedged as long as at most two nodes, or half of all, are slow.

**Test.** `cluster_two_hung_servers.py`.

**Cost.** None beyond that of the other fix.
