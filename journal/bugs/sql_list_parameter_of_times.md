# A list of times matched nothing

**How it showed.** `day = ANY(?)` matched no row, though `IN (?, ?)` did.

**Found by** the search for bugs at 665e1bf.

**Cause.** Parameters were filled in after `ANY` had been rewritten, so a time's milliseconds were compared with its text.

**Fix.** Parameters are filled in first, so the form is an `IN`. A cast of a list to an array of times casts each element.

**Test.** `testing/bugs/cases/sql_list_parameter_of_times.yaml` and `crates/sql/tests/sql/engine.rs`.

**Cost.** The other functions of arrays refuse to look for a time or a double among strings.
