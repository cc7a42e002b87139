# Stalled appends of two users held up everybody

**How it showed.** Two users' unfinished bodies filled the memory for uploads. One user's also held up its own short appends, and
without tokens all clients are one user.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** Only each user's share was limited, and a body that had arrived whole waited for that share too.

**Fix.** All unfinished bodies together take nine tenths of that memory, and a body that arrives in its first read waits for no
share. [A longer one still waits](stalled_uploads_wait_in_line.md) for those that stall ahead of it.

**Test.** `a_short_append_waits_for_no_stalled_ones_of_any_users`.

**Cost.** A tenth less memory for bodies that are arriving. Not measured.
