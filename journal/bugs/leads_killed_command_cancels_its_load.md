# `kill` cancelled a load on the servers

**How it showed.** The guide says that it goes on.

**Found by** the independent search for bugs at 92073b48.

**Cause.** SIGTERM was taken for Ctrl-C.

**Fix.** Only Ctrl-C cancels a load that servers can run.

**Test.** The script of this name.

**Cost.** None.
