# JDBC read a double's bits as a long

**How it showed.** After a column was widened, a prepared sum of 5 came as 4617315517961601024.

**Found by** the search for bugs at 665e1bf.

**Cause.** The driver describes one portal and reads all later ones by that, but only a statement's description was recorded.

**Fix.** A statement remembers how its portals were last described. Before any row is sent, the result is checked against all that
the client was told. The error is PostgreSQL's, so drivers prepare again by themselves.

**Test.** The script, and `crates/cli/tests/clients/JdbcPrepared.java` with the real driver.

**Cost.** A new error 0A000, and a comparison of columns for each execution. Not measured.
