# A pair of ids made text of prices

**How it showed.** In CSV that is separated by commas, one cell `"3,17"` made a `string` of a column with `9.459` and `10.129`. No release did that.

**Found by** a test of the fix for [input_inferred_thousands_become_fractions](input_inferred_thousands_become_fractions.md).

**Cause.** One such cell among whole numbers was proof of decimal commas.

**Fix.** Where commas separate the cells, half of a column must have a decimal comma. Fewer count only for a column that has numbers like both `1.250` and `980`.

**Test.** `testing/bugs/repro/input_inferred_list_of_ids_makes_prices_text.py`, and `points_that_may_separate_thousands_stay_text`.

**Cost.** In such a file with few decimal commas, a column that has only numbers like `1.250` is read as fractions.
