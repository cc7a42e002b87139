# A filtered change left an outdated row

**How it showed.** With `state = 'open'`, closed and deleted rows stayed open.

**Found by** the independent search for bugs at 92073b48.

**Cause.** A change that failed the condition was left out, so the older one still won.

**Fix.** A `where` in a table with a key may read only the key's columns, and what is computed from them alone. All of a key's changes then
share their fate. Making filtered records delete their keys was turned down, since it removes kept rows if ids repeat among shops. An
existing table keeps its condition, and its deletions wait once a filtered record had a key.

**Test.** The script of this name.

**Cost.** Such definitions are refused. The message names the two right forms: a longer key, or `deleted`.
