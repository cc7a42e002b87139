# A large LIMIT kept a sort from spilling

**How it showed.** A sorted join was exported whole, but was `too_large` with a limit of three million rows.

**Found by** the independent search for bugs at 92073b48.

**Cause.** With a limit, the sort is a top-N, which DataFusion cannot spill.

**Fix.** In a task that spills, a top-N of over 10,000 rows becomes a whole sort and a limit.

**Test.** The script of this name.

**Cost.** Such a task sorts all its rows. Not measured.
