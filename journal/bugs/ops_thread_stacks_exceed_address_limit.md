# Larger stacks exceeded a limit on address space

**How it showed.** Nodes of 16 threads did not start under `ulimit -v` of 16 GiB. No release had this.

**Found by** an independent check of that fix.

**Cause.** The first fix of the stack overflow gave every thread the planner's 256 MiB.

**Fix.** Only threads that plan SQL or compile schemas have that. The others have 48 MiB, twice what the deepest expression takes.

**Test.** The script of this name.

**Cost.** None.
