# The admin of one table grows the catalog by 20 MB a second with small deletions, until no coordinator can start any more

**Open.** No fix has been tried yet.

**Test.** `testing/bugs/repro/secure_deletions_fill_catalog.py`, which is expected to fail. Its first lines give the promise, the suspected cause and the right behaviour.
