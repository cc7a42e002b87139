# A sliding STRING_AGG repeated one separator

**How it showed.** One row's computed separator stood between all values.

**Found by** the independent search for bugs at 92073b48.

**Cause.** The frame kept only one.

**Fix.** It keeps each row's own.

**Test.** The script of this name.

**Cost.** A separator for each row of the frame.
