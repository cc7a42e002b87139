# An INSERT committed after its client had looked

**How it showed.** The coordinator paused, and the client left, saw no row, and repeated the statement. Both copies were stored.

**Found by** an independent test of the clients.

**Cause.** The last commit had been sent, and the load's abortion waited behind it. Nothing showed that the statement was unsettled.

**Fix.** `sys.queries` lists the statement until its load has ended, and the reference says to wait for that. A deadline for the commit was
turned down, since a coordinator can pause between checking it and writing. If the broker dies too, its list is lost, and only a key over
HTTP makes a repeat safe.

**Test.** The script of this name.

**Cost.** Not measured.
