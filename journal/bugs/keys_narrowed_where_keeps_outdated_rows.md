# A narrower `where` kept outdated rows

**How it showed.** After an update, the rows of the keys that `where` left out were neither changed nor deleted any more.

**Found by** an independent test of keys and `dedupe`.

**Cause.** Updates of a table with a key were not checked for their `where`.

**Fix.** Once the table has rows, an update is refused unless the old condition implies the new one, or only names differ.

**Test.** The script of this name.

**Cost.** A narrower `where` takes a new table. One that is wider in a way that `Filter::implies` misses is refused too.
