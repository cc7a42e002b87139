# LOOKUP of an array found nothing

**How it showed.** `LOOKUP(tags, 'names')` was null in every row, where Druid looks up each value of a multi-value string.

**Found by** an independent test of queries.

**Cause.** The array was looked up by its text.

**Fix.** It is refused, like other uses of an array as a multi-value string.

**Test.** The script of this name.

**Cost.** None.
