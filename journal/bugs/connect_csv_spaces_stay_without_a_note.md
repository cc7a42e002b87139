# Spaces still stayed in CSV's strings

**How it showed.** They did if lines ended with the separator, or it was ` | `.

**Found by** an independent check of the fixes to loads and parameters.

**Cause.** A last separator counted as one without a space, and spaces before one were kept.

**Fix.** Both now belong to the separator.

**Test.** The script of this name.

**Cost.** None.
