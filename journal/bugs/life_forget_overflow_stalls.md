# A forgetting stalled if the merged cells overflowed

**How it showed.** The leaf was never rewritten, and later deletions by that column got a 409 for good.

**Found by** the search for bugs at 665e1bf.

**Cause.** The cells of forgotten people are merged, and a sum beyond 64 bits could not be stored.

**Fix.** When a leaf is rewritten, such a sum is continued in further rows of its cell, which count no raw rows. Readers add them up in 128
bits, as they do for any cells.

**Test.** `testing/bugs/repro/life_forget_overflow_stalls.py`.

**Cost.** None.
