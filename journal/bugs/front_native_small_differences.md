# Native queries differed from Druid's in small ways

**How it showed.** `not` of an empty `in` dropped nulls, strings that were no numbers led an inverted numeric top-N, and `"True"`
was not a flag.

**Found by** the search for bugs at 665e1bf.

**Cause.** Each was a mistake in the translation.

**Fix.** An empty `in` is false. A numeric ordering sorts by the number and then by the text. Flags are read in any case, or
refused.

**Test.** The script, and `crates/cli/tests/commands/native.rs`.

**Cost.** A numeric ordering of strings has more sort keys. Not measured.
