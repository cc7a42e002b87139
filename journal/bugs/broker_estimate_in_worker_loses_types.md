# A worker's estimate lost its types

**How it showed.** Dates came as times, and arrays and JSON as strings.

**Found by** the search for bugs at 665e1bf.

**Cause.** `pack` built new fields from the columns' names, without their metadata.

**Fix.** It keeps the result's fields.

**Test.** `testing/bugs/repro/broker_estimate_in_worker_loses_types.py`.

**Cost.** None.
