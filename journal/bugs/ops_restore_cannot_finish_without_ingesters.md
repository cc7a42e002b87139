# The guide's restore could not finish an upgrade

**How it showed.** With a backup from before an upgrade's finish, a hold needed the finish, and the finish needed the ingesters, which the guide keeps stopped.

**Found by** an independent test of the restore.

**Cause.** The guide lacked a step.

**Fix.** The guide has the ingesters forgotten first. The script follows it to the right rows.

**Test.** The script of this name.

**Cost.** None.
