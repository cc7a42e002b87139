# An uploaded segment with false bounds gave a MIN that no row has

**How it showed.** Rows of 5 and 7 had a MIN of -10^18. Two zeros and two NaNs made four groups.

**Found by** the search for bugs at 665e1bf.

**Cause.** An upload's keys had to lie within their bounds, but not to reach them, and its doubles could have any bits.

**Fix.** An upload is refused unless each block of each column, path columns included, has both its bounds, and all doubles are canonical.

**Test.** The script.

**Cost.** Two comparisons for each block of an upload, and a pass over unscaled doubles; not measured. Files that were accepted
earlier stay as they are until they are rewritten. Baton's own writer never made one.
