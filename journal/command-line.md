# The HTTP path, `up` and `load`

## Replies are built whole

A 200 must never be followed by a failure: pydruid turns a cut-off JSON array into a shorter answer without an error.
Streaming would need the connection aborted at the right moment, and every client to notice. A result is already whole,
and bounded, when the engine returns it, so the body is written into one buffer (at most 512 MiB) and sent with its length.
Results of over 20,000 values are written on another thread, so that they do not hold up dashboards.

The query route has no middleware. Who may call a route is its handler's first argument, the panic guard and the
`Origin` check are in the connection's one service function, and the registry of running queries is one lock taken twice.

Measured with `wrk -t2 -c64 -d5s`, as the broker's CPU time over the requests, on a machine with four times more runnable
threads than cores: 20 µs for `/health`, and 65 µs for a top-10 on `/druid/v2/sql` that the cache answers. So 15,000 such
queries a second cost the broker about one core. The kernel is 36% of that, and the allocator about 13%.

## `load` encodes at the client

Sorting and encoding are nearly all of a load's cost, and need about 150 bytes a row while they run. Done on servers,
they would compete with queries and need a job protocol for raw input. Done in `baton load`, the cluster only verifies,
stores and copies finished files, and several machines can load at once. The price is that client and cluster must agree on the
segment format, which has a version.

The writer is single-threaded, so cores, memory and file size pull against each other: 16 workers with 8 million rows each
would take 17 GiB. Small files are not free either: 0.8 million rows cost 24 bytes a row, against 21.5 at 7 million,
because each file has its own dictionaries. The plan (`load/plan.rs`) picks the file size first, from the total and the
cores, and then runs as many workers as fit in `--memory`. A large load thus uses about five cores.

| 50 million `adx` rows in 365 Parquet files | Segments | Wall | CPU of `load` | Peak RSS |
|---|---|---|---|---|
| 16 of 32 cores, load average 50 | 25 | 7.5 s | 39 s | 5.6 GiB |
| 6 cores, load average 130 (two runs) | 13 | 46 and 50 s | 126 and 105 s | 3.3 GiB |

I expected CPU time to hold still under other load, and it tripled; the larger files and the contention were not told apart.
Half of it was interning strings. At the first rate, 300 million rows on five workers would take about 47 s; at the second,
over two minutes. That is arithmetic, not a measurement. The next steps would be to intern each Parquet dictionary once,
instead of each value, and to upload while the next file is read.

A second option was to encode each input file on its own, on all cores, and merge those by month. It was not built:
the writer's own figures (0.5 µs a row from Arrow, 0.2 to merge) put it at 40% more CPU.

An upload is not repeated after an unknown outcome, since it could then be staged twice. `finish` names the number of files,
so even that could only fail the load. After an unknown `finish`, the command tries to abort: if that works, the load is
known not to have happened. Only otherwise does it exit with 3.

## Ports under `up`

A port that the kernel chooses is in the ephemeral range, where an outgoing connection can take it while its node is
down. A port that is merely probed can be taken by a second cluster that starts at the same moment, as tests do. So ports come in
blocks of 32 below that range, and `up` holds a block by listening on its first port. That needs no lock file,
and ends with the process.

## A panic in a role's own task ends the node

tokio keeps a process alive when a task panics. A coordinator without its handoff loop would answer heartbeats and do
nothing. Every role is built to be killed at any moment, so tasks started through `Env::spawn` abort the process, and `up` or
an init system starts it again. Requests run in tasks of their own, and a panic there is a 500.
