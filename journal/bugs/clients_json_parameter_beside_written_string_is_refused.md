# Json parameter beside written string is refused

**How it showed.** an INSERT that gives a string column a JSON parameter in one row and a string in another is refused; 0.4.0 stored both.

**Found by** a later independent test of the clients and connectors.

**Cause.** By reading: `inserted_types` in crates/api/src/postgres/runner.rs leaves out each column that has a written string. The same list says
which JSON parameters go to a string column as text, so this one stays JSON. (Why a bound string has the same effect was not traced.)

**Fix.** Open. No fix has been tried yet.

**Test.** The script of this name, which is expected to fail.

**Cost.** None so far.
