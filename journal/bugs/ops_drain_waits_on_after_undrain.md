# A drain's command waited on after the drain was ended

**How it showed.** After `baton node undrain`, a waiting `baton node drain` went on until its `--wait` had passed.

**Found by** an independent test of the operator's tools, as a lead.

**Cause.** The command looked only for the state `drained`.

**Fix.** It fails when the node is `up` again.

**Test.** The script of this name.

**Cost.** None.
