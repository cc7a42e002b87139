# Large joins fail during upgrade

**How it showed.** Once one server is upgraded, a broker of 0.4.0 refuses large joins and windows as `too_large`, although both releases compute them.

**Found by** an independent test of the operator's tools.

**Cause.** A server plans a stage's query again, and refuses it unless the plan's fingerprint is the broker's. The new server could not read the old
broker's `PlanOrigin`, and its fingerprint also covered the fields of format 10.

**Fix.** Open in part. Both go by the cluster's format now, and the script's join is answered. Its window is still refused: the tree gives a subquery
without an alias one of its own (crates/sql/src/resolve/scopes.rs), so `EXPLAIN` shows another plan than 0.4.0's. Leaving that alias out until the
finish would bring back the wrong names that it prevents, and was not tried. A broker of 0.4.0 gives up at the first server that plans otherwise,
while a new one goes on with the servers that agree.

**Test.** The script of this name, which is expected to fail.

**Cost.** None so far.
