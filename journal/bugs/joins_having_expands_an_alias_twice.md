# Over a subquery without an alias, HAVING wrote an alias out twice

**How it showed.** `SELECT total / 10 AS total ... HAVING total > 4` tested `total / 10 / 10`.

**Found by** the independent search for bugs at 92073b48.

**Cause.** We write the alias out, and DataFusion does so again for each name that has no table.

**Fix.** Every relation now has a name. See `joins_order_by_position_sorts_by_another_column`.

**Test.** The script of this name, and `cases/scopes.txt`.

**Cost.** Planning only. Not measured.
