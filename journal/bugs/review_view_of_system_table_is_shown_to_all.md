# Every user saw a view of an admin's system table

**How it showed.** A guest read the name, columns and text of a view of `sys.nodes`.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Only users' tables are in `ViewSpec::reads`, so there was nothing to check.

**Fix.** `may_read_view` also checks the system tables that the view, or one below it, names. They are found in the text, where they always
follow `sys.`. Adding them to `reads` was turned down, since the views that are stored already would stay open.

**Test.** The script of this name.

**Cost.** For a user who is no admin, a search of each view's text for `sys` in each query. Only a text with that word is split into tokens.
Not measured.
