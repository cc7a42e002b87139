# A writer was told that it may not insert

**How it showed.** `has_table_privilege(t, 'insert')` was false for everybody.

**Found by** an independent test of the clients.

**Cause.** The function knew nothing of rights.

**Fix.** It is given the tables that the user may write.

**Test.** The script of this name.

**Cost.** A query of PostgreSQL's catalog pins one more version. Not measured.
