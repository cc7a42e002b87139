# The wire: our own frames, not gRPC

## The problem

We had planned on tonic. But a cached dashboard query is little more than its calls, and the target of 15,000 queries a
second on 16 cores leaves about 1 ms of CPU for each query, with two calls in it.

## Both ways

`cargo run --release -p baton-wire --example round_trip`; commit baf00cf has tonic in it too, and 337cd38 removes that. Both carry
the same postcard bytes, a 300-byte request, over one loopback connection, with four threads at each end. CPU is for both ends
together. The machine had 32 cores and a load average near 30, so waits are rough.

| | Ours | tonic 0.14 |
|---|---|---|
| 2 KB replies, 1 caller | 27 µs | 128 µs |
| 8 callers | 34 µs | 165 µs |
| 64 callers | 20 µs (100,000 calls/s) | 128 µs (21,000 calls/s) |
| 16 MiB replies | 39 ms | 38 ms |
| A small call beside two streams of those: median, p99 | 13 µs, 18 ms | 117 µs, 22 ms |

A later run of ours alone gave 16, 22 and 10 µs. At 30,000 calls a second the difference is three to four cores of sixteen,
so we kept ours, at about 600 lines. tonic stays for etcd.

Large replies are no better than tonic's, and at 2.4 ms a MiB far from the speed of a copy; the figure includes encoding the
reply into a fresh buffer. The p99 beside them is also worse than 64 KiB frames should allow. We have not looked into either.

## Large replies are pulled

Frames let a small reply pass a large one on its connection, but not in the network. When sixty nodes each sent megabytes to one broker, even a request
on a connection of its own waited 50 to 70 ms ([scale-out.md](scale-out.md)). So a second connection for large replies would not have helped, and was not built.

A reply over 128 KiB is now only offered, and its caller pulls it, with at most 4 MiB in flight from all peers together (`tcp/bulk.rs`). That costs it
a round trip, and one more for each MiB. A piece that takes over 50 ms stops counting, so a node that has stopped holds up no other. Until it is pulled, a reply
counts in its node's scan memory. We did not measure this change apart from the others.

## Telling a cut network from a slow node

A heartbeat with a short timeout would close the connection to a node that is only busy, and cancel its compaction jobs.
None at all leaves TCP backing off, for about as long after a cut as the cut lasted. So there are two limits:

- The peer's *kernel* has acknowledged nothing for 2 s (`TCP_USER_TIMEOUT`). A paused process does not look like that, unless its
  buffers are full. While there are calls, each end sends a few bytes at least twice a second, so there is something to acknowledge.
- The peer's *process* has sent nothing for 5 s while there are calls. This catches pauses, and proxies that swallow bytes.

Keepalive probes would have been simpler than our own few bytes, but they are not retransmitted: with these limits one lost
packet would end a connection.

With nftables dropping packets in a network namespace, one way or both, for 0.5 to 14 s, calls worked again 0 to 1.1 s after the
cut ended (ten cuts). With 5% of packets lost each way, none of 1,072 calls failed.
