# A JSON parameter beside a string was refused

**How it showed.** An `INSERT` of both into one string column failed. No release had this.

**Found by** an independent check of that fix.

**Cause.** The parameter stayed JSON while the statement was described, and beside a written string also when it ran.

**Fix.** A JSON parameter for a string column is text in both.

**Test.** The script of this name.

**Cost.** None.
