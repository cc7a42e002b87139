# One dash among decimal commas made fractions of thousands

**How it showed.** `1.250` was stored as 1.25 if the column with prices such as `19,99` also had `-`, `+3,10` or `3,10 EUR`.

**Found by** a test of the fix for [input_inferred_thousands_become_fractions](input_inferred_thousands_become_fractions.md).

**Cause.** Each cell of that column had to be a plain number.

**Fix.** Cells without digits are left out, signs and units are allowed, and half of the rest is enough (`crates/import/src/infer/points.rs`).
In a file with semicolons, `1.250` beside `980` needs no decimal comma, since no writer of fractions pads one and not the other.

**Test.** `testing/bugs/repro/input_inferred_thousands_beside_a_dash_become_fractions.py`, and `points_that_may_separate_thousands_stay_text`.

**Cost.** More such columns are a `string`, with a note.
