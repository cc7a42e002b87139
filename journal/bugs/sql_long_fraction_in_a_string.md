# A very fine fraction in a string is lost

**How it showed.** `s = 1` holds for `'1.0000000000000000001'`.

**Cause.** The released functions read such a string as a double, and stored deletions and summaries need them unchanged.

**Open.** The functions that keep all digits exist, but only in format 8, and are used for large or varying longs. Using them for every long
would give each `s = 1` another expression. No summary of an earlier release would match it, and no scan could check it until an upgrade is
finished. That was judged worse than this bug, and was not tried.

**Test.** `testing/bugs/repro/sql_long_fraction_in_a_string.py`, which is expected to fail.
