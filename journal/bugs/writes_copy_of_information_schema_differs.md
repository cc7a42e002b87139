# A copy of information_schema had other rows

**How it showed.** `CREATE TABLE AS` of a query of `information_schema.tables` was empty.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Alone, the query reads PostgreSQL's catalog. Inside a statement, the same name stood for Druid's.

**Fix.** On PostgreSQL's protocol such a statement is refused. A view could not keep that meaning on the other protocols.

**Test.** The script of this name.

**Cost.** Not measured.
