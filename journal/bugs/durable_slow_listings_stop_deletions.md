# While deep storage takes over 5 s for each listing, no file is deleted, erased rows included, and the status names no problem

**Open.** No fix has been tried yet. It was found through a failure of the drills.

**Test.** `testing/bugs/repro/durable_slow_listings_stop_deletions.py`, which is expected to fail. Its first lines give the promise, the suspected cause and the right behaviour.
