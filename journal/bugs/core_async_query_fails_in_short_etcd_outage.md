# A finished asynchronous query failed in a short outage of etcd

**How it showed.** Its result was thrown away after 5 s.

**Found by** an independent test of the core.

**Cause.** Storing it retried the write, but not the read of the catalog before that.

**Fix.** Both are retried.

**Test.** The script of this name.

**Cost.** Not measured.
