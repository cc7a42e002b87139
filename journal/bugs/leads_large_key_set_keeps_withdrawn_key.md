# A withdrawn key stayed trusted if the issuer's set grew beyond 32 KiB

**How it showed.** An issuer replaced its key by 60 large ones, and the old key's tokens went on reading.

**Found by** the independent search for bugs at 92073b48.

**Cause.** The catalog refused the new set, and renewal then kept the whole old one.

**Fix.** After any refusal, `fetch_and_commit` commits those of the known keys that the issuer still lists. The limit stays, since every node holds
every trust. The new keys' tokens get a 401, and the log says why.

**Test.** The script of this name.

**Cost.** Not measured.
