# A dashboard's query waits for a long job that fills the workers' memory

**How it showed.** On a broker of 1 GiB, a window function of 0.2 s and an asynchronous query each need most of the heavy slot. The former gets `deadline`.

**Found by** a check of the fix for [broker_dashboard_waits_for_long_job](broker_dashboard_waits_for_long_job.md).

**Cause.** The two do not fit in the workers' budget together, so one has to give way. The long job is killed only once it has run twice as long as before.

**What was tried.** Lending the other slots' unused memory helps only while the sum fits. With a maximum on the long job's run, it never ended
([broker_long_query_is_preempted_for_ever](broker_long_query_is_preempted_for_ever.md)). No order of the jobs serves both. A fix needs a paused job's memory to go to disk.

Two ways to do that were worked out, and not built. A worker could write its heap to a file in a signal handler, give the pages back, and read them
again; any slip there would be a silently wrong answer, where today there is an error. Or a long job's heap could be a mapped file from the start; then a full
disk would kill the worker, and the kernel would write it back all the time. Both would put rows on the broker's disk, where no erasure looks.

**Fix.** A long query's heavy jobs have left the broker ([large-joins](../large-joins.md)). Between stages their rows wait on the servers, which spill them, and
giving way costs a long query one task and not its whole job.

**The second fix.** The lane was unchanged, so the wait remained before an upgrade is finished, with `"partitioned": false`, and for estimates.
So the first way was built after all (`sql/src/run/process/swap.rs`). When a borrower does not fit, the paused worker writes its heap to a nameless file
and frees it. A checksum over addresses and contents turns a slip into an error, and the file goes when the job resumes or ends.

These are single runs on a busy machine, with a broker of 1 GiB. The dashboard takes 0.40 s alone, and the long query 32 s.

| Beside the long query | The dashboard's median and worst | The long query | All workers' peak, of 307 MiB |
|---|---|---|---|
| Before, one dashboard | Over its timeout of 6 s | | |
| A dashboard after each pause of 1 s | 0.38 and 0.42 s | 43 s, right | 325 |
| Dashboards without a pause | 0.37 and 0.48 s | **Not ended after 100 s** | 325 |
| As the second, with a full disk | 12 and 36 s, by the old rule | 85 s, right | 317 |

**A wrong guess.** A worker that was reading its heap back gave that up at once for the next dashboard, which starved it in the third row. It now ends
the read, and runs for 100 ms. That is not shown to suffice: a query of 25 s had still not ended after 100 s.

**What remains.** An ordinary query's job is still guaranteed a run of up to 10 s. Pausing those too was built, and removed in the commit
"sql: only a long query's job lends its slot". It passed the lane's tests, but changes what floods of hostile queries meet, and the hostile audit had not run on it.
On a server, a long query's task stops giving way at once after 8 kills (`server/src/fragments/turns.rs`).

**Tests.** The script, whose job now runs on the server, and `broker_dashboard_waits_for_large_job_on_broker.py`, which also checks the long query's answer.
