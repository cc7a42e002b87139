# Rolled-up days refused a count that they had, and an erasure by a widened key

**How it showed.** `COUNT(u)` was refused in days that were rolled up after `u` had been forgotten elsewhere. A person could not be erased
by a key that had been widened.

**Found by** the search for bugs at 665e1bf.

**Cause.** Any aggregate of a forgotten column was taken for a sketch. A widened key is computed from two stored columns, which a deletion
cannot match with cells.

**Fix.** Only a summary that has nothing but a sketch of the column stops counting it. With `keep.raw`, a widened column is refused as a new
key, just as such a key cannot be widened. Tables that already have one are as before.

**Test.** `testing/bugs/repro/life_rolled_up_refusals.py`.

**Cost.** One new refusal.
