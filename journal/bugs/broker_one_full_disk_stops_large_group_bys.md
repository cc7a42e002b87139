# If one server's disk is full, large group-bys fail with 400 too_large, though the other server has all the rows, and room

**Open.** No fix has been tried yet.

**Test.** `testing/bugs/repro/broker_one_full_disk_stops_large_group_bys.py`, which is expected to fail. Its first lines give the promise, the suspected cause and the right behaviour.
