# A few hundred idle connections locked everybody out of a node

**How it showed.** With 300 silent connections to a server of 1 GiB, or 2,500 to a broker, `/ready` got no answer. They needed no
token, and kept their places for 120 s. On 665e1bf that took 30,000.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** Since [connections are counted](connections_outside_memory_plan.md), a node takes far fewer, and new clients waited behind
those that did nothing.

**Fix.** A listener that has no room for a new client closes the connection that has been idle longest, after 250 ms at least. Idle
means in the handshake, within a request's head, or between requests. A reply that is still being sent comes to its end first. A
PostgreSQL session that has logged in keeps its place.

**Test.** `idle_connections_make_way_for_new_ones_and_a_request_under_way_does_not`.

**Cost.** On a full node, a client may find a connection of its pool closed, and a handshake of over 250 ms may be cut off. A stranger
who keeps reconnecting still delays others, by 250 ms for each node's worth of connections in the backlog. Each request takes a lock
twice. Not measured.
