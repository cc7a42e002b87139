# Long queries outlast their signed token

**How it showed.** An export or an asynchronous query goes on after its token's expiry.

**Found by** a reading of the documents.

**Cause.** That is what the guide promises. Tokens live for minutes, and exports for hours.

**Fix.** None is needed. Such a query reads a version from before the expiry, its kept result needs a valid token, and `baton user distrust` ends an export.
Ending it at the expiry would break every long export of a short-lived token.

**Test.** The script of this name. It checks those three.

**Cost.** None.
