# Rebuilding one lost seal of exploded records from the log takes both its ingesters to nearly twice their --memory at once

**Open.** No fix has been tried yet.

**Test.** `testing/bugs/repro/known_rebuild_memory.py`, which is expected to fail. Its first lines give the promise, the suspected cause and the right behaviour.
