# The sweep did not say why it could not list deep storage

**How it showed.** In the [long run](../large-history.md), 47 listings failed. The log gave no reason, and the status no problem.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** The error was dropped.

**Fix.** It is logged, and is a problem in the status until a listing succeeds.

**Test.** `forbidden_listings` in `cli/tests/commands/problems.rs`.

**Cost.** None.
