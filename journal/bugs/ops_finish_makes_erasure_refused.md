# A forget needed --drop-summaries after an upgrade

**How it showed.** 0.3.1 had carried it out beside a kept summary of `LATEST`.

**Found by** the independent search for bugs at 92073b48.

**Cause.** 0.3.1 kept that argument as a key, and so allowed by accident what both releases' guides refuse.

**Fix.** The changelog's steps say so. Allowing it would leave the forgotten value in the summary.

**Test.** The script of this name.

**Cost.** None.
