# One server's death quarantined a query

**How it showed.** The only server was killed during a slow scan of a summary. The query was then refused as if two nodes had died of it.

**Found by** reading `gather/exposure.rs`.

**Cause.** A slow summary is hedged with the files below it, which the same server may hold. Its two broken requests counted as two deaths.

**Fix.** Each node counts once.

**Test.** The script.

**Cost.** None.
