# A fraction beside a smaller unit was refused

**How it showed.** `'1.5 weeks 2 days'` had its days twice. No release had this.

**Found by** an independent check of that fix.

**Cause.** The fix of fractions rewrote the text.

**Fix.** Each such part is now read by itself, and the parts are added.

**Test.** The script of this name.

**Cost.** None.
