# A table's admin was shown the literals of others' queries

**How it showed.** Advice, and the replies to deletions in rolled-up days, had the conditions of summaries that tuning chose.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** Those routes did not ask whether a summary is confidential.

**Fix.** Advice leaves such summaries out, and `dropped_summaries` does not define them, unless the caller is an admin of the cluster. A
deletion's refusal defines them for nobody, since the catalog does not know who asks.

**Test.** The script.

**Cost.** A table's admin is not advised of summaries with constants, even of its own. Tuning still builds them.
