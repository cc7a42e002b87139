# GROUP BY ALL lost the total of no rows

**How it showed.** A constant and a count gave no row.

**Found by** the independent search for bugs at 92073b48.

**Cause.** The constant became a key.

**Fix.** It is refused if all its keys would be constants, since the clause then does nothing else. Refusing all of `GROUP BY ALL` was turned down,
since its other uses are right.

**Test.** The script of this name.

**Cost.** None.
