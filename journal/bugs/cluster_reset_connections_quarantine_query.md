# Reset connections put a query in quarantine

**How it showed.** In the audit's drills, a query got 503 for 6 s after a split of the network had healed. No node had died.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** A broken connection was taken for a death.

**Fix.** Before it refuses a query, the broker asks the second node for its uptime, and lifts the quarantine if that process is
older than the request.

**Test.** `testing/bugs/repro/cluster_reset_connections_quarantine_query.py`.

**Cost.** A new request in format 8. A query in quarantine may wait half a second for its refusal.
