# JDBC could not look up types

**How it showed.** Binding a `PGInterval` failed, as did `getTypeInfo`.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Queries of PostgreSQL's catalog could not join with `USING`.

**Fix.** Inner and left joins can.

**Test.** The script of this name, and `drivers_parameters_agree_with_postgresql`.

**Cost.** Not measured.
