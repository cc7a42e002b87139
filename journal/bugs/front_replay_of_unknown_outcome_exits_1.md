# A replay of unknown outcome exited with 1

**How it showed.** A batch got no clear reply, and `baton table replay` said that the change may yet take effect. Its status was 1, and not 3.

**Found by** reading the commands' errors.

**Cause.** The command added its report to the failure's text, and dropped the failure's kind. No other command that changes something does.

**Fix.** The kind is kept.

**Test.** The script.

**Cost.** None.
