# A clamped JSON number was compared as text

**How it showed.** `LEAST(GREATEST(JSON_VALUE(...), 0), 50)` made 50 of 9.

**Found by** an independent check of that fix.

**Cause.** The inner call's rewritten result no longer counted as a JSON scalar.

**Fix.** It does.

**Test.** The script of this name.

**Cost.** None.
