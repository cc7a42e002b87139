# TO_DATE heeded an offset after its template

**How it showed.** `TO_DATE('2024-01-31T23:00:00-05:00', 'YYYY-MM-DD')` was 1 February.

**Found by** the independent search for bugs at 92073b48.

**Cause.** The whole text was cast to an instant, and then truncated.

**Fix.** The new function `without_offset` first takes the offset away, for all templates. A literal loses it while it is planned, so
Superset's windows are cached and pruned as before. Cutting the text to the template's length was turned down, since ISO 8601 has shorter
forms.

**Test.** The script of this name, and `cases/written.txt`.

**Cost.** One more call for each distinct text of a column. Not measured. A summary by such an expression is found only after it has been
compiled again.
