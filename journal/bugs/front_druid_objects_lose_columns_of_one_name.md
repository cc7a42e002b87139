# Druid's objects lost columns of the same name

**How it showed.** `SELECT * FROM orders JOIN users ...` on `/druid/v2/sql` had `id` and `__time` twice in each object. Parsers keep the last, so an
order showed its user's id.

**Found by** a tester of clients.

**Cause.** Each column's name was written as its key.

**Fix.** `encode::object_keys` numbers a repeated name, in rows and in the header, and avoids the names of other columns.

**Test.** The script.

**Cost.** Such objects have more keys, and the plain name is now the first column's.
