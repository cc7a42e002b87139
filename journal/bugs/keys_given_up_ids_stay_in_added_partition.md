# Ids that were given up stayed in added partitions

**How it showed.** Of 100 lost events that were sent again, only 29 counted.

**Found by** reading the code after the earlier fixes.

**Cause.** A give-up blanked ids by their numbers, which only their own partition has.

**Fix.** Each partition that still has ids from it gives all those up, and inherits them anew. Blanking them by their times would have hit other rows'
ids too.

**Test.** The script of this name.

**Cost.** Those partitions wait for their parent, as new ones do. Ids that were inherited before format 10 stay.
