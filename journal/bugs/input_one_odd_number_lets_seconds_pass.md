# One odd number let a load store epoch seconds in 1970

**How it showed.** 3,000 epoch seconds and one number with a digit too many were stored as milliseconds. So was a file of seconds beside one of dates of birth.
And seconds that an `as` converts or a `where` drops were refused, as was an inferred time with one `-3600`.

**Found by** a review of the fix for `input_seconds_among_zeros_are_misread`, which caused all of it.

**Cause.** One time from before 1978 showed that a whole load had milliseconds of that time. Numbers were noted as they were read, not as they were stored.

**Fix.** What looks like seconds passes only if its own file has more different numbers that are milliseconds from before 1978, or if there are several
and each is a whole hour. What looks like dates must be outnumbered too. A file's first rows are again judged by themselves, as before that fix.
A number counts only in a row that is stored, and if a stored time is within a year of it. The start of 1970 in any zone is a placeholder.

**Test.** The script, and `numbers_that_look_like_epoch_seconds_need_a_format`.

**Cost.** More refusals of milliseconds of early 1970, which `epoch_ms` settles. The first rows of a file are read once more. Seconds after a file's first rows
still pass among more dates of birth, from which nothing tells them. A number that only goes into a computed text or count is not doubted. Speed not measured.
