# A view's subquery took the outer column once its own was gone

**How it showed.** After `id` was renamed in `consents`, `id IN (SELECT id FROM consents)` held for all users.

**Found by** an independent test of the clients.

**Cause.** Nothing recorded which table a name had been found in.

**Fix.** The dropped column keeps its place, so the name still finds it, and the query fails. See `review_view_star_changes_its_columns`.

**Test.** The script of this name.

**Cost.** Planning only. Not measured.
