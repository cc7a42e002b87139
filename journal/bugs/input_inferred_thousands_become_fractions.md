# Thousands with a point were inferred as fractions

**How it showed.** Beside prices such as `19,99`, a quantity of `1.250` in CSV was stored as 1.25.

**Found by** a test of loads with files as other tools write them.

**Cause.** Each column was judged alone.

**Fix.** If a column has decimal commas, one in which every point could separate thousands stays text, with a note.

**Test.** `testing/bugs/repro/input_inferred_thousands_become_fractions.py`.

**Cost.** Such a column is a `string`. If nothing in the files tells `1.250` from a fraction, it is read as one ([why](../suspicions.md)).
