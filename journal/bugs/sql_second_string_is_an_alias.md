# The second part of a string was taken for an alias

**How it showed.** `SELECT 'Ab'`, with `'c'` on the next line, gave `Ab`. In SQL they are one string.

**Found by** the check of the clients against the promises.

**Cause.** The parser takes a string after a select item for its alias.

**Fix.** Two strings in a row are refused.

**Test.** The script.

**Cost.** `'a' 'name'` needs `AS`.
