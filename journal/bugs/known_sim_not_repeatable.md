# Seeds with mirrors did not repeat

**How it showed.** Two runs of one seed differed, for about two thirds of the seeds with mirrors.

**Found by** the search for bugs at 665e1bf.

**Cause.** A mirror's copies share one task, and each waited on its own `watch` receiver. Tokio wakes those in a random order.

**Fix.** They wait on one `Notify`, which the mirror's task fires at each new version, and which wakes in order.

**Test.** `testing/bugs/repro/known_sim_not_repeatable.py`, and `a_seed_gives_the_same_run_every_time`, which now takes twelve
seeds from each of the eight ranges.

**Cost.** None.
