# Variances, the order of rows and LIMIT showed hidden values for good

**How it showed.** With a row filter that names no tenant, twin tables differed in all of 12 queries.

**Found by** a search for siblings of [the leak in sums](secure_cuts_show_until_the_rewrite.md).

**Cause.** Rows came in the order of their files, and a `LIMIT` kept the first rows or groups that were met.

**Fix.** That of the sums. Also, a scan's rows are sorted by their values when it is finished, and `RestrictedSnapshot` gives a limit that order.

**Test.** The script of this name.

**Cost.** A `LIMIT` without `ORDER BY` reads all of the user's rows, unless it selects `__time`, and makes all groups. It can so meet an error in a row that it would have left out.
