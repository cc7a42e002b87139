# A joining broker showed a version that others could miss

**How it showed.** It confirmed a repeated deletion and showed offsets. Another broker's later complete answer lacked both.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Only queries waited until the broker was a witness.

**Fix.** The extractor that authenticates every other request now waits for that too, as does the reading of a receipt. Only the status and `baton
node forget` are exempt, by a type of their own, since they may be what lets the broker join.

**Test.** The script of this name.

**Cost.** A broker that cannot join answers other requests with a 503 after 5 s.
