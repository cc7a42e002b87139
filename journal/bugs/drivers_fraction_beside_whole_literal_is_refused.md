# A fraction for a CASE's parameter was refused

**How it showed.** `THEN $1 ELSE 1` took no 0.5. No release had this.

**Found by** an independent check of the fixes to loads and parameters.

**Cause.** A fix had made the parameter an `int8`.

**Fix.** It is a `numeric` that means what its literal means, as beside a sum.

**Test.** The script of this name.

**Cost.** None.
