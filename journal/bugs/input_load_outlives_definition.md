# A load went on by the definition that it began with

**How it showed.** Its rows lacked a column that was added again meanwhile, and had a value that a new `as` was to mask.

**Found by** the search for bugs at 665e1bf.

**Cause.** The definition was read once, and the commit did not compare it.

**Fix.** From format 8 on, an update that changes how files become rows abandons the open loads in its commit. The command also
compares the definition before it finishes, which covers an update just before the load began. During an unfinished upgrade only
that comparison applies, and an update between it and the commit goes unseen.

**Test.** The script of this name, and `catalog/tests/columns.rs`.

**Cost.** Any change of a column, even adding one, fails the loads and replays that are under way.
