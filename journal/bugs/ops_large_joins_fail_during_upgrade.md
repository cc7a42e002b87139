# Large joins fail during upgrade

**How it showed.** Once one server is upgraded, a broker of 0.4.0 refuses large joins and windows as `too_large`, although both releases compute them.

**Found by** an independent test of the operator's tools.

**Cause.** A server plans a stage's query again, and refuses it unless the plan's fingerprint is the broker's. The new server could not read the old
broker's `PlanOrigin`, and its fingerprint also covered the fields of format 10.

**Fix.** Open in part. Both go by the cluster's format now, and the script's join is answered. Its window is still refused, probably since the two
releases plan it differently. A broker of 0.4.0 gives up at the first such server, while a new one goes on with the servers that agree.

**Test.** The script of this name, which is expected to fail.

**Cost.** None so far.
