# Limits for each user, and traces

## The problem

The nodes' queues put dashboards first and cheap scans before dear ones, but they know nothing of users. One user's script could fill a broker's
4,096 places, or keep every core busy with scans that time out. `sys.queries` and cancellation reached one broker, so behind a load balancer a
cancellation usually missed.

## Where CPU is counted

| Option | |
|---|---|
| Add up `cpu_us` from the nodes' replies | The first design, since the number was there. But a scan that is cancelled or times out sends no reply, so the worst queries would be free |
| Also charge an unanswered request by its wall time | A scan runs on anything from no thread to all of them. At one core a second, a user with short timeouts gets 16 times its limit; at 16, the victims of an overload pay for their wait |
| **Count on each node, as the work is done** | Chosen. A thread-local account follows the work to the scan threads and the SQL threads, and a worker process's own clock is read every 10 ms |

The first two were rejected by reasoning, and not built.

## How the counts meet

A counter in the catalog would cost a commit, and one on the leader would put an election in the path of queries. Instead each broker asks every node twice a second,
only while some user has limits, and keeps a leaky bucket of its own for each. With 15 brokers and 160 data nodes that is 5,000 small messages a second
in all. A limit is then half a second late, which a burst of 30 s makes harmless. A node keeps numbered periods of charges for 30 s rather than totals: from totals, a
broker that has just started could not tell today's use from last month's.

A query is refused, not queued, as with every other overload here. Running queries are stopped only at twice the burst, so that a user who hovers
at its limit loses no work that has been done.

## Traces

The `tracing` crate is used for logs, and its bridge to OpenTelemetry would have been the usual choice. But it builds a span for every query before
a sampler drops it, and a dashboard's refresh costs so little that this would show. So the context is a plain value in the query's options and in its requests,
and a query that is not traced tests an `Option` at each step.
