# With 250 tables that get late events, and no query, the coordinator grew past its --memory

**How it showed.** After 17 minutes, a coordinator of 1 GiB had passed it, and the brokers followed.

**Found by** the search for bugs at 665e1bf.

**Cause.** Each table kept its last 16,384 changes, over 5 MB if events are late, in every replica and snapshot.

**Fix.** Every 64th commit begins by cutting the changes of all tables back to 32 MiB (`catalog/src/changes_limit.rs`). The tables with the most
lose their oldest, so a quiet table keeps its own. This holds from format 8 on, since replicas of two releases must agree. A table that still has rejected
records from before format 8 is exempt, because only its changes say what was deleted after them.

**Test.** `known_many_tables_memory.py`, which takes 40 minutes, and the tests in `changes_limit.rs`.

**Cost.** With many busy tables, a cached result that was not used for some minutes is computed again, and a deletion whose probe took that long rewrites
more files. Every 64th commit walks through all changes. Neither was measured.
