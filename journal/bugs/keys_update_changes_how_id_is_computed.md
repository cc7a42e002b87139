# An update could change how an id is computed

**How it showed.** After another `as` for a column of `dedupe.by`, repeats of earlier events were stored.

**Found by** reading the code, after the same was found for keys.

**Cause.** Updates were compared only by the names and types of the id's columns.

**Fix.** Their formulas and formats are compared too, by the code that does so for keys, and a difference is refused with the usual remedy.
Another `from` is still taken, since that is how a table follows a renamed field.

**Test.** The script of this name.

**Cost.** Such an update takes two steps.
