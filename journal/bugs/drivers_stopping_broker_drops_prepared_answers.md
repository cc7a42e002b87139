# A stopping broker dropped the answer of a prepared statement

**How it showed.** After SIGTERM, an `INSERT` was committed and its session closed without a reply.

**Found by** the independent search for bugs at 92073b48.

**Cause.** The session ended between any two messages.

**Fix.** It ends between requests, or after 1 s without the rest of one. After 5 s it refuses a batch's further changes, so that the client
is told in time.

**Test.** The script of this name.

**Cost.** Not measured.
