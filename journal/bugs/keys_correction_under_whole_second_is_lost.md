# A correction under the version that a query gave was lost

**How it showed.** An `INSERT` was confirmed and had no effect, if its version had no fraction or was padded to six digits. No release had this.

**Found by** an independent test of the fixes to keys.

**Cause.** Only a fraction of exactly three digits counted as rounded. The PostgreSQL port leaves zeros out, and drivers add some.

**Fix.** An inserted or loaded version counts as rounded if its finer digits are all 0.

**Test.** The script of this name.

**Cost.** An exact version that happens to be a whole millisecond, and is written so, replaces a newer one of that millisecond that was saved before it.
