# Unicode's classes got sound patterns refused

**How it showed.** `^[[:alnum:]]{1,32}$` was too large, and `[[:alnum:]-_]` an invalid range. No release had this.

**Found by** an independent check of that fix.

**Cause.** The fix of the named classes wrote far larger classes, without brackets.

**Fix.** They have brackets. [A later entry](sql_one_accent_refuses_pattern_with_named_class.md) has the size.

**Test.** The script of this name.

**Cost.** None.
