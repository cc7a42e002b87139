# Two sound names were refused

**How it showed.** One was a table's name above its `PIVOT`, and the other `n` beside an alias `"n:other"`.

**Found by** an independent test of the fixes.

**Cause.** They came with the private aliases and the check for ambiguous names.

**Fix.** A `PIVOT` or an `UNPIVOT` without an alias takes the name of the relation before it. Only a number after the colon marks a repeated
name.

**Test.** The script of this name, and `cases/scopes.txt`.

**Cost.** None.
