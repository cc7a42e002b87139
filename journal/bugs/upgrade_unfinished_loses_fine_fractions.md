# Until an upgrade is finished, scans lose a very fine fraction (open)

**How it showed.** After an upgrade from 0.2 or 0.3.0 and before `upgrade finish`, `s = 1` holds for `'1.0000000000000000001'`.

**Cause.** A node of the earlier release may still run the scan, and it lacks the functions that
[keep all digits](sql_long_fraction_in_a_string.md). So scans are given the released ones.

**Why it stays.** Two fixes were weighed, and neither was built. The broker could compare, but then an ordinary `WHERE s = 1` would no
longer filter in the scan during an upgrade, and a large query would be slow or refused. The released functions could be given a string
whose fraction `REGEXP_REPLACE` has made coarse, but that is still wrong for exponents and beyond 2^52, and no stored summary would match
the scan. The answer is the one that the earlier release gave, and it is right once the upgrade is finished.

**Test.** `testing/bugs/repro/upgrade_unfinished_loses_fine_fractions.py`, which is expected to fail.
