# A pattern held a scan thread for a minute

**How it showed.** 4,000 times `\p{Any}` under `(?i)` compiled for a minute after its query had ended.

**Found by** the search for bugs at 665e1bf.

**Cause.** The compiler folds the case of a class one character at a time, and cannot be stopped.

**Fix.** The characters that would be folded are counted first, and a pattern with more than 24 times all of Unicode is refused.

**Test.** `testing/bugs/repro/secure_regex_holds_scan_threads.py` and `crates/sql/tests/sql/cases/functions.txt`.

**Cost.** That refusal, and one more parse of each new pattern.
