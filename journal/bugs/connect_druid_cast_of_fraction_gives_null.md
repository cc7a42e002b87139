# A converted cast gave null for a fraction

**How it showed.** 12.7 became null, where Druid stores 12.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Text was cast straight to a long.

**Fix.** If that fails, it is cast through a double.

**Test.** The script of this name.

**Cost.** Not measured.
