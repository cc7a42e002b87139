# A backlog of seals delayed reading after a long outage

**How it showed.** In the simulation's seed 983188, an event that was logged during the faults was still unseen 15.7 s after their end. No answer was wrong.

**Found by** the run of fresh seeds at 6f6ac6a. At a46660e the same seed takes another course, and passes.

**Cause.** The ingester came back with little memory, and inherited two tails of many times that size. It fetched and sealed them in turns.
Fetching might go an eighth beyond the limit, and reading only up to it. So fetching took all that each handoff freed, and nothing was read until the backlog had gone.

**Fix.** A backlog takes at most half of the memory from reading. That alone would not do: seals go in order, so the new rows cannot leave, and would fill
their half. They are saved, so the leader evicts the older ones, and fetches them again in their turn. It evicts only as many rows as have been handed off.
Without that bound, a tail would grow for ever while no server runs.

**Test.** `it_reads_on_while_it_seals_an_inherited_tail_that_is_many_times_its_memory`, in `crates/ingest/tests/one_partition.rs`. It counts handoffs, not seconds.
Before the fix, 50,000 new events waited for the handoff of 244,000 rows. The seed passes too, but any change gives it another course.

**Cost.** Evicted rows are fetched once more, and until then queries read them from the follower or from deep storage. The backlog's seals are about half as large.
