# A deleted correction let an object's other days load twice

**How it showed.** The first day's row was there twice. No release had this.

**Found by** an independent check of that fix.

**Cause.** The fix of `connect_deleted_correction_revives_old_version` freed an object whose first load still had rows.

**Fix.** That fix is undone, since its bug was only a refusal.

**Test.** The script of this name.

**Cost.** That refusal is back.
