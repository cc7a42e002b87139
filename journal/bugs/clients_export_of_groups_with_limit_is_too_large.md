# A LIMIT made the export of filtered groups too large

**How it showed.** A large group-by with `HAVING` was exported whole, but was `too_large` with a limit of a million.

**Found by** an independent test of the clients.

**Cause.** `StreamPlan::shares` took a limit without an order off the first scan, but there it is on a later stage.

**Fix.** It takes it off the last stage.

**Test.** The script of this name.

**Cost.** Not measured.
