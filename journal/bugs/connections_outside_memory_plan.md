# Connections took a third of a node's memory beside its budgets

**How it showed.** 8,150 connections without a token, each with an unfinished head, took 322 MiB on a broker of 1 GiB, whose plan
leaves 85 MiB for all that no budget counts.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** Connections were limited by `--memory`, but counted nowhere. PostgreSQL's were 2,000 on any broker, and each kept its
output buffer.

**Fix.** One HTTP connection for each 4 MiB, and 100 of PostgreSQL's, are in that allowance. Each further one leaves large requests
40 KiB less of the broker's memory for requests, of which one protocol's may take half. Connections never wait for that memory, or
large requests would keep dashboards out. So if they come while it is full, it is overdrawn until those requests end. Other nodes
take no further ones. A session gives its output buffer back.

**Test.** `further_connections_take_at_most_half_of_a_brokers_memory_for_requests`, and `known_connection_buffers.py`.

**Cost.** A broker of 1 GiB takes about 1,900 HTTP connections where it took 8,192, and another node 256. Further clients take the
places of [idle ones](idle_connections_lock_out_probes.md), or wait in the kernel's backlog.
