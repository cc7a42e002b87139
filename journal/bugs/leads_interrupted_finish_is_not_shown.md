# An interrupted finish did not show

**How it showed.** The broker died after it had raised the format. The status showed no upgrade, and later days were rolled up without the restated
summaries.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Nothing recorded that the restatement was still due.

**Fix.** Raising the format sets a mark in the catalog, and the finish's last commit clears it. The status says `upgrading` until then. Working that
out from the tables was turned down, since each status would have to plan all summaries.

**Test.** The script of this name.

**Cost.** One field and one operation in format 10.
