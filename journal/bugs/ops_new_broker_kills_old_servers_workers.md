# New broker kills old servers workers

**How it showed.** If a broker was upgraded before the servers of 0.4.0, each large join or window made their workers die, and got a 503. No release
had this bug.

**Found by** an independent test of the operator's tools.

**Cause.** A stage's `PlanOrigin`, and the answers in its recording, travelled as plain postcard, and so always had the fields of format 10.

**Fix.** Both are written in the cluster's format. Format 9 has no room to name itself, so any later one is named in a last byte that format 9 cannot
end with. A server that plans the query otherwise is passed over while there are others. All other uses of plain postcard stay within one build, or
have not changed.

**Test.** The script of this name.

**Cost.** None.
