# A deep expression overflowed a node's stack

**How it showed.** A query of 470 bytes with 90 chained calls ended both servers, or the broker. A deletion with such a condition ended servers at
every start.

**Found by** the independent search for bugs at 92073b48.

**Cause.** The limits on depth (341 written levels, 1,024 decoded ones) knew nothing of the stacks. SQL's threads had 256 MiB, and all others the
default of 2 MiB, of which a memoized call takes 23 KiB.

**Fix.** `types/src/threads.rs` starts every thread and runtime, with 48 KiB for each of `MAX_DEPTH` levels. The process's first thread only waits,
since the shell decides its stack. Lowering the limit was turned down: it would refuse queries that 0.3.1 answered, and could not purge a deletion
that is already in a catalog. Growing the stack on demand was too: it would have to be written into each recursive function, including the derived
ones.

At first a worker process got that extra thread too. Its first thread then took the signal to swap out, and freed the heap under the running job.
`broker_dashboard_waits_for_large_job_on_broker` showed it.

**Test.** The script of this name. `deep_expressions.rs` finds the greatest accepted depth of nine kinds of expression in scans, above them, in
deletions and in computed columns, and fails if any other file starts a thread.

**Cost.** 48 MiB of address space for each thread. The pages that a deep expression has touched stay with their thread, up to about 24 MiB, and no
budget counts them.
