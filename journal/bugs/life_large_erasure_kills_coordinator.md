# A large deletion took the coordinator past its memory

**How it showed.** One deletion of 40,000 ids over 400 segments killed each coordinator that planned its jobs.

**Found by** the search for bugs at 665e1bf.

**Cause.** Each piece of a job had its own copy of the list.

**Fix.** Pieces share the tombstone's filter, and a job's request has it once. See [the same fault in
queries](broker_lists_copied_for_each_segment.md).

**Test.** `testing/bugs/repro/life_large_erasure_kills_coordinator.py`.

**Cost.** Format 8 for the request.
