# A cardinality ignored byRow

**How it showed.** It was one too low.

**Found by** the independent search for bugs at 92073b48.

**Cause.** `byRow` was among the fields that only tune a sketch.

**Fix.** With it, null counts as a value.

**Test.** The script of this name.

**Cost.** Such a count hashes texts. Not measured.
