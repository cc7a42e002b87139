# A JOIN without ON multiplied rows

**How it showed.** Its sums were multiples of the true ones.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Only outer joins needed a condition.

**Fix.** Inner joins of tables and subqueries need one too.

**Test.** The script of this name.

**Cost.** A meant cross join must say `CROSS JOIN`.
