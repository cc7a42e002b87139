# A filtered row's deletion removed a kept row

**How it showed.** With `shop = 7` and the key `id`, shop 8's deletion removed shop 7's row.

**Found by** the independent search for bugs at 92073b48.

**Cause.** The condition cannot be applied to a record that has only a key.

**Fix.** A `where` in a table with a key may read only the key's columns, and what is computed from them alone. All of a key's changes then
share their fate. Making filtered records delete their keys was turned down, since it removes kept rows if ids repeat among shops. An
existing table keeps its condition, and its deletions wait once a filtered record had a key.

**Test.** The script of this name.

**Cost.** Such definitions are refused. The message names the two right forms: a longer key, or `deleted`.
