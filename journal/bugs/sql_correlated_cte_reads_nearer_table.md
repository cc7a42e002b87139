# A correlated WITH query read a nearer table of the same name

**How it showed.** In `EXISTS (WITH c AS (... WHERE u.k = t.k) SELECT 1 FROM w t WHERE t.id IN (SELECT id FROM c))`, `t.k` was the column of `w`.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** The plan of a `WITH` query is copied to where it is used, and its outer columns are only names, which are bound there.

**Fix.** A `WITH` query that reads the outer row is refused in a further subquery, like any other reference that skips a level.

**Test.** `crates/sql/tests/sql/cases/plans.txt`.

**Cost.** That refusal. It also meets a subquery's `WITH` query that has a `LATERAL` of its own and is used in a further subquery.
