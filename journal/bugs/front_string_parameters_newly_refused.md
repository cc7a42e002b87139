# Three uses of parameters were newly refused

**How it showed.** `n IN (SELECT 7 UNION SELECT $1)` with a string was refused, and so was `$1::numeric(10,2)[]` with a null. JDBC with `prepareThreshold=-1` got an error for a
number in a string in `CASE ... ELSE ?`.

**Found by** a review of the fixes for quoted numbers and for casts to arrays, with which they came.

**Cause.** The refusal of a quoted number in a `UNION` did not ask how the column is used. A typed null was not taken for a null. A statement that is described before its string is known is
promised text, and then gave numbers.

**Fix.** A `UNION` is taken if its rows are only compared with a number, since each is read as a number again. A null of any type may be cast. A client that was promised text gets
the numbers as text, after they were compared as numbers.

**Test.** `testing/bugs/repro/front_string_parameters_newly_refused.py`.

**Cost.** None.
