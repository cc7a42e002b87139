# A user with a row filter read hidden values from whether queries were refused

**How it showed.** `guess AND costly` got 400 exactly if some hidden row fitted the guess. An email address took 253 queries.

**Found by** the search for bugs at 665e1bf.

**Cause.** The user's conditions were bound to dictionaries and bounds that cover all rows. What they ruled out was neither priced nor
evaluated, and the price grew with the longest hidden value. The same folding decided whether a division by zero was met, which
path columns stood in for JSON, which files the broker skipped and so named as `missing`, and the time.

**Fix.** `Filter::Restricted` keeps the row filter apart. Only it meets a file. All else runs on copies of the rows that pass it:
see [row filters](../row-filters.md), which also says what is left.

**Test.** The script, and `scan/tests/generated/row_filters.rs`: files that differ only in hidden rows give the same replies to
generated scans, also one byte to each side of the limit on memory.

**Cost.** Format 8, so the hole stays until an upgrade is finished. Scans under a row filter are slower, as [measured](../row-filters.md).
