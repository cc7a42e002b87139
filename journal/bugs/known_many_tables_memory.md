# With 250 tables that get late events, and no query, the coordinator grows past its --memory, and brokers follow. Takes 17 to 40 minutes

**Open.** No fix has been tried yet.

**Test.** `testing/bugs/repro/known_many_tables_memory.py`, which is expected to fail. Its first lines give the promise, the suspected cause and the right behaviour.
