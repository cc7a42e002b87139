# A semicolon in a quoted name after a space split CSV at its semicolons

**How it showed.** Under the header `name, "lat;lon"`, the cell `Berlin, "52.5` was loaded.

**Found by** a tester of the fix for [input_semicolon_in_a_name_splits_comma_csv](input_semicolon_in_a_name_splits_comma_csv.md), of which it is the rest.

**Cause.** A name whose quote follows a space counts as not quoted.

**Fix.** A semicolon in a name that has any quote does not win the tie.

**Test.** `testing/bugs/cases/input_semicolon_in_a_spaced_name_splits_comma_csv.yaml`.

**Cost.** None.
