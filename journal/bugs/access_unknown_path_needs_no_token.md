# An unknown path needed no token

**How it showed.** Without a token, a broker answered 404 to an unknown path and 405 to a wrong method, where SECURITY.md promised 401.

**Found by** following up a lead that the fixes for 0.4.1 had left.

**Cause.** Each handler authenticates, and the router's two fallbacks did not.

**Fix.** On a broker they do. SECURITY.md, which had been narrowed to known routes, has its promise back.

**Test.** The script of this name.

**Cost.** Not measured.
