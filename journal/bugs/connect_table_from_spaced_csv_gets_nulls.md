# A table that 0.4.0 had inferred from spaced CSV got nulls

**How it showed.** Its columns read fields whose names have a space and quotes. No release had this.

**Found by** an independent check of the fixes to loads and parameters.

**Cause.** A fix took those out of the names.

**Fix.** The load is refused, and names the `from` to change.

**Test.** The script of this name.

**Cost.** That step, which the changelog has.
