# A deletion or a row filter made every query too costly

**How it showed.** With one value of 1 MB in a file, ten calls of `ARRAY_CONTAINS` in a deletion or a grant made `COUNT(*)` fail.

**Found by** the search for bugs at 665e1bf.

**Cause.** A scan was refused by the price of its whole predicate, which includes those conditions.

**Fix.** Only the query's own conditions can refuse it. The others still shorten its steps.

**Test.** The script.

**Cost.** One row of such a file can hold a scan's thread for longer than a step should. Before an upgrade is finished, a row filter
still counts as the query's own.
