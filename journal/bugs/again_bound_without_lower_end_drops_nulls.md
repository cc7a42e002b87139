# A bound without a lower end left out null strings

**How it showed.** It counted 3 where Druid counts 4.

**Found by** the independent search for bugs at 92073b48.

**Cause.** It became `site <= 'p'`, which is unknown for null.

**Fix.** Such a `bound` of strings also takes null, in either ordering. One of numbers, and `range`, do not, as in Druid.

**Test.** The script of this name.

**Cost.** None.
