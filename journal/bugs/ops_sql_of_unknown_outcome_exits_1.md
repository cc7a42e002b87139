# baton sql exited with 1 for an unknown outcome

**How it showed.** After an `INSERT` whose reply was lost, the status said that it had failed.

**Found by** the independent search for bugs at 92073b48.

**Cause.** The error was turned into text before the status was chosen.

**Fix.** Only a query's error is. Ctrl-C during a statement, which printed "cancelled" whatever had happened, now sends a cancellation and
reports the broker's reply.

**Test.** The script of this name.

**Cost.** Not measured.
