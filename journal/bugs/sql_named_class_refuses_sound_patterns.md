# Unicode's classes got sound patterns refused

**How it showed.** `^[[:alnum:]]{1,32}$` was too large, and `[[:alnum:]-_]` an invalid range. No release had this.

**Found by** an independent check of that fix.

**Cause.** The fix of the named classes wrote far larger classes, without brackets.

**Fix.** They have brackets. If the wide pattern is too large, values within ASCII are matched by the narrow one, which is exact for them.

**Test.** The script of this name.

**Cost.** Such a pattern is refused once it meets a value beyond ASCII, which 0.4.0 answered wrongly.
