# A worker swapped its heap out while its job ran

**How it showed.** Beside dashboards, a long query failed with "the talk with a SQL worker process broke off", and workers died of segmentation
faults. No release has this bug.

**Found by** the older script for swapping, while swapping was extended to servers.

**Cause.** Since all work had moved off a process's first thread, that thread no longer blocked the signal to swap out. It ran the handler, and freed
the heap under the job.

**Fix.** A worker blocks those signals on its first thread again. The handler also frees nothing on any thread but the job's.

**Test.** `broker_dashboard_waits_for_large_job_on_broker.py`, and `access_swapped_join_is_right.py`.

**Cost.** None.
