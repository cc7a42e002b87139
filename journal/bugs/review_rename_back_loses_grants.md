# Renaming a table back lost its grants

**How it showed.** A user who also had a grant on `*` was shut out after two renames.

**Found by** the independent search for bugs at 92073b48.

**Cause.** An entry without rights stood both for a ban and for what a rename had left.

**Fix.** `User::left_over` names the second kind, which gives way to a moved entry.

**Test.** The script of this name, and `a_moved_entry_replaces_what_a_rename_left_but_no_ban`.

**Cost.** Format 10. What was left before that still counts as a ban.
