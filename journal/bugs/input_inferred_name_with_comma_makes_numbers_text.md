# One name with a comma made text of a TSV file's numbers

**How it showed.** Beside one `1,4-Dioxane`, a column of numbers with three decimals was inferred as a `string`, so `MAX` went by the text.

**Found by** a tester of the fix for [input_inferred_thousands_beside_a_dash_become_fractions](input_inferred_thousands_beside_a_dash_become_fractions.md), which had caused it.

**Cause.** One cell like a number with a decimal comma was strong evidence, unless commas separated the cells.

**Fix.** It is so only with semicolons. Other files need such commas in half of a column (`crates/import/src/infer/points.rs`).

**Test.** `testing/bugs/repro/input_inferred_name_with_comma_makes_numbers_text.py`.

**Cost.** In such a file with few decimal commas, a column that has only numbers like `1.250` is read as fractions, as it is without any.
