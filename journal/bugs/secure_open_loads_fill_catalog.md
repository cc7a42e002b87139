# Open loads filled the catalog

**How it showed.** A user who could only write killed the coordinator by beginning loads.

**Found by** the search for bugs at 665e1bf.

**Cause.** A table took any number of them, each with an offset for every partition.

**Fix.** A table has at most 1,000 open loads.

**Test.** `testing/bugs/repro/secure_open_loads_fill_catalog.py`.

**Cost.** A new refusal. A writer can use up a table's loads until `--load-timeout` ends them.
