# What the new bounds and checks cost `adx`

Memory budgets, checked copies, rechecks and heavier compression were each measured alone, and each seemed cheap. We timed `adx` at its full size only
after all had landed, and it had lost in two places. The aim was to lose no more than 5% of `465df4a`'s rate.

## Summaries after a load

After a load of 300 million rows, `465df4a` had its summaries in 21 to 30 s. The new code took about eight minutes.

**Wrong guesses.** We suspected the pacing of backfills, slower merges, and a short garbage grace. Then we saw that each server used one core,
because one attempt reserved 3.3 GiB of its 4.7 GiB for jobs, and took the reservation for the cause. It was only a symptom.

**The cause.** A line of log for each attempt showed that every summary was built in full by the minute, with up to 14 million groups, and then thrown away
for not paying. One bucket is meant to tell that beforehand. Its share of the rows was worked out from the rows that a count *selected*, and since a count of a
whole file had begun to come from the file's metadata, that was zero. No test noticed, since the result was the same.

The share now comes from the count itself, and a test holds it to that. The bucket also tells how much memory to ask for, so that few attempts are repeated.
A section is written with at most two forms of its groups in memory, so an attempt reserves three times its groups and not four.

| Two servers on 16 cores | Before | After | `465df4a` |
|---|---|---|---|
| 50 million rows: from the load's end until settled, s (once, other work beside it) | 60 | 13 to 17 | 8 |
| ... the servers' CPU, s | 142 | 66 | |
| 300 million rows: until settled, s | about 480 | 68 to 86 | 24 to 30 |

The last row of the new code includes its samples. It is still three times as slow, because memory lets a server build about three large summaries
at a time, where the old code built as many as it liked and could run out. Next we would reserve only for the columns that a summary reads, and not for whole inputs.

## The rate

Once settled, the new code took 3 to 8% more CPU for the same mix, and on five cores 18% more. Profiles of the two side by side showed the kernels to be level.

| In the profile | Share of the CPU | What we did |
|---|---|---|
| Checksums of rechecks | 2 to 3.5% | They were paced for 10 GB/s a core, which they do not reach beside scans. They are now paced by their CPU time, at 0.5% of the threads. Rot can thus go unnoticed for longer after large scans. |
| Clearing fresh pages | 4.4%, and about as much in the old code | A large node keeps freed pages for 10 s and not 1 s, which left 2.1%, and up to 512 MiB of large blocks and not 128. |
| Pairs of keys, and tables of slots | 1 to 3% more than before | Nothing. These made millions of groups fast. |

The two crates with kernels are also compiled as one unit each. We did not measure these changes apart.
[journal/measurements/comparisons.md](measurements/comparisons.md#adx-with-the-newest-code) has the result, with the runs before and after.
