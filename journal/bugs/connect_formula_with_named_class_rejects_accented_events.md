# A formula with a named class rejected accented events

**How it showed.** They went to `sys.rejected`. No release had this.

**Found by** an independent check of that fix.

**Cause.** That of [sql_one_accent_refuses_pattern_with_named_class](sql_one_accent_refuses_pattern_with_named_class.md).

**Fix.** The same.

**Test.** The script of this name.

**Cost.** None of its own.
