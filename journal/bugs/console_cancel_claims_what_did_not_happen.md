# Cancel claimed what had not happened

**How it showed.** The page said that an `INSERT` was cancelled, and its rows were stored.

**Found by** an independent test of the console at 92073b48.

**Cause.** It only closed the connection.

**Fix.** It asks the broker to cancel, and shows the statement's own reply.

**Test.** "Cancel says that it has stopped a statement only if it has" in `console/test/console.test.js`.

**Cost.** Not measured.
