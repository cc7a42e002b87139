# One accent got a pattern refused

**How it showed.** `^[[:alnum:]_]{3,30}$` failed once a row had an é. No release had this.

**Found by** an independent check of that fix.

**Cause.** The first repair matched values within ASCII by the narrow pattern, and left the others to one that was too large.

**Fix.** Such a search first replaces each character beyond ASCII by one of its kind, so its classes need only eleven more members. Where that cannot
be exact, as in an extraction, the pattern is refused when it is planned, whatever the rows are. Raising the limit was turned down, since it bounds a
search's time.

**Test.** The script of this name.

**Cost.** Eleven replacements for each value of such a search. Not measured.
