# The branches of a UNION ALL came in any order under a limit

**How it showed.** With `LIMIT` or `sqlOuterLimit`, other rows were kept from run to run.

**Found by** the search for bugs at 665e1bf.

**Cause.** Below a limit, DataFusion merged the branches as they came.

**Fix.** Every operator has one partition, in which a union's branches follow each other.

**Test.** The script and `crates/sql/tests/sql/cases/plans.txt`.

**Cost.** A union's branches no longer run at the same time on the broker. Their scans still do.
