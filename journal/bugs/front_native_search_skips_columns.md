# A native search skipped arrays and numbers

**How it showed.** A `search` without dimensions found nothing in any column that was not a string.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** Only string columns were listed.

**Fix.** It searches all columns but `__time` and those of JSON. Arrays are searched by their elements.

**Test.** `crates/cli/tests/commands/native.rs`.

**Cost.** Such a search reads more columns. Not measured.
