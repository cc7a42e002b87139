# An expired token was kept

**How it showed.** Without `expires_in`, ingestion stood for minutes.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Such a token was taken to last five minutes.

**Fix.** The token's own `exp` counts too, and the earlier end wins.

**Test.** The script of this name.

**Cost.** Not measured.
