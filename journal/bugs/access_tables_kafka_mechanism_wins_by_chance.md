# A table's mechanism won only by chance

**How it showed.** Half of its logins used the nodes' mechanism.

**Found by** the independent search for bugs at 92073b48.

**Cause.** The property has two names, and both were passed on.

**Fix.** Both are passed as one, so the later wins.

**Test.** The script of this name.

**Cost.** None.
