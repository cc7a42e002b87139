# A parameter beside a written time refused an INSERT

**How it showed.** `VALUES ($1), ('2026-01-01')` failed, since parameters get their columns' types.

**Found by** an independent test of the fixes for clients.

**Cause.** The two rows then had different types.

**Fix.** A parameter stays text if another row has a string there.

**Test.** The script of this name.

**Cost.** Not measured.
