# A node never caught up with a slow catalog

**How it showed.** With 10 ms for each open, a broker that was 300 commits behind never started.

**Found by** the search for bugs at 665e1bf.

**Cause.** One read took up to 256 commits, and was thrown away after 2 s.

**Fix.** A read of a directory returns what it has after 250 ms.

**Test.** `testing/bugs/repro/durable_slow_catalog_files_never_start.py`.

**Cost.** None.
