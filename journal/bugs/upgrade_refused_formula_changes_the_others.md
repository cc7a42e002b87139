# Correcting one refused formula changed the others

**How it showed.** A table of 0.3.0 had a `where` that is refused now, so any update had to rewrite it. That update also gave an unchanged
`as` its new meaning: `s > 5.0` went from true to null for `'nan'`.

**Found by** a tester of the operator's tools.

**Cause.** To see which formulas were unchanged, the former definition was compiled again as a whole. If that failed, for any reason, none
was kept.

**Fix.** Nothing is compiled for this. A formula is kept if its text is the same, and so are the types of the columns that it reads.

**Test.** The script, and `an_update_keeps_an_earlier_formula_beside_one_that_is_refused_now_unless_its_input_has_changed` in
`sql/tests/sql/formulas.rs`.

**Cost.** None.
