# A paused long join held up everybody's joins with its dimension

**How it showed.** While an analyst's asynchronous join waited for its CPU limit, an admin's panel passed its deadline.

**Found by** the independent search for bugs at 92073b48.

**Cause.** The long query read the dimension under the lock of the shared entry for its classes.

**Fix.** A long query finds classes in an entry of its own, as its scans use no cache either.

**Test.** The script of this name.

**Cost.** It reads the dimension even if the classes are cached. Not measured.
