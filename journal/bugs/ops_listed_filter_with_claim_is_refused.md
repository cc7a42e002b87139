# Listed filter with claim is refused

**How it showed.** After a rename, `baton user list` showed a row filter that negates a claim in a form that a grant refuses.

**Found by** following up a lead of the independent search for bugs.

**Cause.** Every negation was written as `IS NOT TRUE`.

**Fix.** Around a claim it is written as `NOT`, which means the same beside the test for null that a grant always has there.

**Test.** The script of this name.

**Cost.** None.
