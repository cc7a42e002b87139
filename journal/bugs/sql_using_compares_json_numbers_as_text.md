# USING compared JSON numbers as text

**How it showed.** `JOIN ... USING (k)` lost the pair 7 and 7.0, which `ON` found. `NULLIF` and `INTERSECT` told them apart too.

**Found by** an independent test of SQL.

**Cause.** Only comparisons that are expressions got the keys of JSON scalars.

**Fix.** A join's own keys get them too, which covers `NATURAL`, `INTERSECT` and `EXCEPT`. Such a `NULLIF` becomes a `CASE`.

**Test.** The script of this name.

**Cost.** One call for each key. `GROUP BY` and `DISTINCT` still go by the text.
