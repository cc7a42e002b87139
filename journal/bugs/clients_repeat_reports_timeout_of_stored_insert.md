# A repeat reported the timeout of a stored INSERT

**How it showed.** `baton sql --timeout` exited with 1, and the row was there.

**Found by** an independent test of the fixes for clients.

**Cause.** The repeat's own timeout was taken for a refusal of the first copy too.

**Fix.** After an unknown outcome, a timeout, a cancellation or missing data leaves it unknown, in the commands and in the console.

**Test.** The script of this name.

**Cost.** Not measured.
