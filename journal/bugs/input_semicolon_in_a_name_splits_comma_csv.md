# A semicolon in a quoted name split CSV at its semicolons

**How it showed.** Under the header `name,"lat;lon"`, the cells `Berlin,"52.5` and `13.4"` were loaded.

**Found by** a tester of the fix for [input_semicolons_lose_a_tie_with_commas](input_semicolons_lose_a_tie_with_commas.md), which had caused it.

**Cause.** Semicolons won a tie even if they stood inside quotes.

**Fix.** They win only if one stands in a name without quotes, as tabs do.

**Test.** `testing/bugs/cases/input_semicolon_in_a_name_splits_comma_csv.yaml`.

**Cost.** None.
