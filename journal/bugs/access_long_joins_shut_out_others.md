# Two long joins held all of a server's memory for tasks

**How it showed.** Beside two slow asynchronous joins, another user's window of a fraction of a second soon passed its deadline of 30 s.

**Found by** the independent search for bugs at 92073b48.

**Cause.** A task could give way only by being killed. So that it would end at all, a long query's task got turns that doubled without a limit after
eight kills.

**Fix.** Such a task now swaps its heap out to a nameless file, as a broker's long jobs do, and later goes on from where it was
(`server/src/fragments/turns.rs`). It does so at once for an ordinary query, and after 10 s for a job or another tenant's long query. DataFusion
starts threads to read what it has spilled, so the handler in `swap.rs` first waits for those to end. A task that cannot swap out is killed as before.
Keeping long queries to half of the memory was turned down: a task that needs all of it, or is paused, would still shut others out.

**Test.** The script of this name, and the tests in `turns.rs`.

**Cost.** A swap writes and reads the task's memory once, outside `--spill-disk`. Up to four swapped processes for each thread keep some megabytes
each. Speed not measured.
