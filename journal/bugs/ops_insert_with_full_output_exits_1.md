# baton sql exited with 1 if it could not report an INSERT

**How it showed.** With a full disk as its output, the rows were stored and the status was 1.

**Found by** the independent search for bugs at 92073b48.

**Cause.** A change's reply was written as a query's answer is.

**Fix.** It goes to standard error then, and the status stays 0.

**Test.** The script of this name.

**Cost.** Not measured.
