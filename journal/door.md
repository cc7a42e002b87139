# The door: fair shares, and shedding by queueing delay

At three times the peak, the median wait was 3.6 s and nothing was refused. The [admission of reads](overload.md) sees only what has been sent to the nodes.
This backlog was in the broker's sockets and run queue, where nothing counts it, and nothing knew whose it was.

## The mechanism

Only so many queries run at once as have lately ended within 24 ms. The rest wait in a queue that can be seen, and tenants are served in turn. A broker that has
just started knows no rate, so it begins with few turns and doubles them as it keeps up. A backlog of over 60 ms and 256 queries that does not shrink by a quarter in a second
is overload. If it is one tenant's, that tenant alone is refused. The same queue replaced the throttle of cache misses, and also stands before each tenant's reads.

We considered measuring the runtime's own lag instead, and did not build it. It cannot tell a busy machine from a flood, nor see a backlog on the nodes.

What keeps it from refusing the innocent:

- A query gives up its turn when it starts a read that is no small refresh. Otherwise a flood of analysts would hold the turns, and get dashboards refused again.
- While no query gets a version of the catalog, the door is open. An election is no overload.
- A burst shrinks, so it is never shed. A stall that ends leaves a burst.
