# One user's joins filled the space for spills

**How it showed.** Beside one user's slow joins, another's small window failed with `too_large`.

**Found by** a review of the pools that users share.

**Cause.** `--spill-disk` was one count for all queries, and a join keeps its inputs until it ends.

**Fix.** The pool takes the space from a share of the user whose account the work is charged to. That covers scans, reductions, copied runs and tasks' own spills.
Two users together can still fill it, and one user's subjects share one part.

**Test.** The script of this name.

**Cost.** A user who is no admin gets three quarters of the space, even on an idle cluster.
