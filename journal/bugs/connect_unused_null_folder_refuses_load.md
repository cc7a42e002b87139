# An unused NULL folder refused a load

**How it showed.** The table had no such column. No release had this.

**Found by** an independent check of the fixes to loads and parameters.

**Cause.** The refusal came before the table was known.

**Fix.** It applies only to a field that the table reads. JSON whose records all have the field themselves is still refused, since that is not known beforehand.

**Test.** The script of this name.

**Cost.** None.
