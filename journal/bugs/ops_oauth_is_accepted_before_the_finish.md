# OAuth credentials were accepted before the finish

**How it showed.** After going back to 0.3.1, that table's own file was refused.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Credentials are a map, in which `Format::check` sees no new name.

**Fix.** `rules.rs` holds them back until format 9.

**Test.** The script of this name.

**Cost.** None.
