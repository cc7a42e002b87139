# An asynchronous query was killed and started again for ever beside a dashboard

**How it showed.** A join that takes 20 s in a worker never ended while a large window function ran every 4 s.

**Found by** the search for bugs at 665e1bf.

**Cause.** A preempted job was killed, and its guaranteed turn stopped growing at 10 s.

**Fix.** In the heavy lane, a long query's job is paused with `SIGSTOP`, and lends its slot with the memory that it does not use, so
the workers' budget still holds. It resumes when the borrower leaves, for at least a quarter of an ordinary borrower's run. If an ordinary query does
not fit in the rest, the job is still killed, but its runs then double without a maximum. Long jobs never kill one that has a slot
of its own. A paused worker is woken if its broker dies, so that it exits.

**Test.** The script, `long_jobs_keep_their_progress_and_do_not_delay_a_dashboard` and
`a_long_job_ends_beside_a_dashboard_that_needs_its_memory`.

**Cost.** A query that does not fit beside a long job runs twice, and can wait for that job's doubled run, even past its own
deadline. `broker_dashboard_waits_for_long_job` has made that rarer.
