# An update changed how a key is computed

**How it showed.** After `LOWER(email)` was added to the key's column, deletions missed their rows.

**Found by** an independent test of the clients.

**Cause.** Only the columns' names were compared.

**Fix.** Once a table has rows, the formulas and formats behind its key and version must stay, apart from names. A `from` may still change,
since producers rename fields.

**Test.** The script of this name.

**Cost.** Such updates are refused.
