# A refused FETCH lost its rows

**How it showed.** After the error 53000, the same `FETCH` went on behind the rows that had been refused.

**Found by** the search for bugs at 665e1bf.

**Cause.** The cursor moved before memory was reserved. Merely describing a `FETCH` moved it too.

**Fix.** The cursor moves last, after memory, rights and columns have been checked. Describing takes no rows.

**Test.** The script, and `crates/cli/tests/clients/postgres/prepared.py`.

**Cost.** None.
