# Epoch seconds among many zeros were stored in 1970

**How it showed.** An inferred `__time` of 70 epoch seconds and 30 cells of 0, -1 or 20240305 was read as milliseconds. So were seconds from before
1990, an even mix of `20240305` and `202403050815`, and in a declared table any seconds beside one other value, or after the first 1,000.

**Found by** a review of the fix for `input_many_numeric_dates_among_times_are_misread`.

**Cause.** Inference and the load each went by shares: nine tenths, most or all of some values. Each fix moved one share and left the rest.

**Fix.** One rule for both, in `types/src/time_numbers.rs`. Each number has one look: a date, a unit, or a placeholder, which tells nothing.
Inference keeps a guess only if no number looks otherwise. A load notes every number that a column without a `format` takes for milliseconds,
and fails before its commit if one looks like seconds or a date. A long series has such numbers by chance, so they pass if they lie between two that
are surely in the unit. A time at the turn of a year may be a placeholder, and is not one of those two. In a declared table,
what looks like seconds passes as `input_one_odd_number_lets_seconds_pass` says.

**Test.** The script, and the generated mixes at the end of `import/tests/infer.rs`.

**Cost.** New refusals, which a format settles: milliseconds from 2 January to 26 March 1970, and an inferred time of small numbers from 1,000 on. They now
apply with `--holds rows` too. A declared table's refusal comes when all files have been read. In such a table, seconds beside more milliseconds from before
1978 cannot be told from those, and are read as the table file says. Each such number is looked at once more. Speed not measured.
