# The status named a stopped coordinator as the leader

**How it showed.** Its successor had another name and the same address.

**Found by** the independent search for bugs at 92073b48.

**Cause.** The first node with the leader's address was taken.

**Fix.** Of those, one that is heard comes first.

**Test.** The script of this name.

**Cost.** None.
