# Long keys outgrew a server's memory

**How it showed.** Two million changes with keys of 1,000 bytes took a server of 1 GiB to 1.8 GiB.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Every change's key was kept until it was applied, and no budget counted those bytes.

**Fix.** Keys are looked up in the base as they are read, in steps of about 16 MiB, and are not kept.

**Test.** The script of this name.

**Cost.** A replay from the base looks a key up once for each commit that changed it, instead of once. Not measured.
