# `baton up` started no node just after the former one was killed

**How it showed.** Of twelve starts that each followed a `kill -9` at once, six ended with "cannot listen on 127.0.0.1:8888".

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** The lock of a killed `up` is free before its nodes have ended. They keep their ports and their own locks until the kernel has freed their memory.

**Fix.** `up` waits up to 10 s until no node's directory is locked.

**Test.** `up_waits_for_a_node_that_is_slow_to_die` in `cli/tests/commands/up.rs`.

**Cost.** If a node was started by hand and still runs, the error comes 10 s later.
