# The audit: a second check of the promises

[testing/audit/](../testing/audit/README.md) was written from the requirements and the documents, without sight of the code or of [the first check](independent-check.md).
The two have since [become one](one-audit.md).
[PROMISES.md](../testing/audit/PROMISES.md) lists what it checks, and what it does not.

## Why it is built as it is

- **Every answer is recomputed.** `as_of` fixes the rows, so a model can give the one right result of any group-by. That is how
  top-N is held to be exact under faults. The model uses NumPy, as answers over 100,000 groups are common.
- **Fences are not taken on trust.** A probe finds the first event that survived a change, and the judge holds that between the
  offsets seen before and after. A wrong fence then shows as wrong answers.
- **Clients without `as_of`** (Druid's, PostgreSQL's) ask only what can still be decided: counts by partition, or about events known to be saved.
- **A run must show that it met what it tests:** merges, summaries, cache hits, split queries. Otherwise it fails.

## The last runs

On 9d8b563, after the last change to the system, each on an 8-core machine of its own. All but seed 310 and the crash lasted 30 minutes or more. **No answer was wrong.**

| Flags | Faults | Answers | Partial | Verdict |
|---|---|---|---|---|
| `--seed 501 --pace 0.6 --etcd --s3 --kafka` | 801 | 166,164 | 1,004 | passed |
| `--seed 502 --pace 0.6 --servers 4 --change-gap 15 --rate 1500 --set seal-lag=30s --set merge-after=5s` | 884 | 163,269 | 1,413 | passed |
| `--seed 503 --pace 0.6 --etcd --kafka --partitions 40 --ingesters 2 --set cache-memory=48MiB` | 510 | 127,023 | 474 | **the audit crashed** after 19 minutes |
| The same, with that mended | 753 | 139,777 | 1,231 | passed |
| `--seed 204 --pace 0.6 --etcd --bulk 4500000 --small-memory 32MiB --change-gap 20` | 829 | 162,479 | 718 | passed |
| `--seed 401 --etcd --s3 --kafka --ingesters 9 --servers 6 --outages 2 --losses 1 --clocks --redefine-gap 20` | 764 | 108,457 | 282 | passed |
| `--seed 402 --servers 4 --losses 4 --clocks --redefine-gap 15` | 934 | 104,036 | 1,059 | passed |
| `--seed 403 --etcd --s3 --ingesters 9 --servers 6 --outages 6` | 302 | 126,538 | 198 | passed |
| `--seed 404 --etcd --s3 --blackouts 3` | 353 | 117,747 | 345 | passed |
| `--seed 310`, which had failed (below) | 26 | 9,025 | 34 | passed |

In the crash, one fault removed a file while another was deleting its folder. That server was never started again, so the run also reported that the cluster did not recover.
The fault now moves the folder away first; a review found it as strict.

Servers restored 2,060 lost segments. **Twice a spare copy was deleted within a second of the original's loss**, while the audit was spoiling the other copies; it excuses that, and put the file back.
[That window](last-copy.md) cannot be closed. The audit also allows refusals: these runs had some 65 for overload, and 22 for a million groups or more in a broker with little memory.

100,000 fresh simulation seeds passed on the same commit (`--first 760000000`), as had 100,000 on 2e9b7e7 (`--first 750000000`). `--plants` found all six.

## Earlier runs

Each is `testing/audit/run` with these flags. Those on 659cd62 had an 8-core machine each and `--pace 0.6`. **No answer was wrong in any run.**
"Large" counts top-N over 10,000 groups or more, and "refused" the queries refused for their number of groups.

| Commit | Flags | Faults | Answers | Large | Partial | Refused | Verdict |
|---|---|---|---|---|---|---|---|
| 659cd62 | `--seed 101 --etcd --s3 --kafka` | 787 | 162,551 | 46,672 | 1,024 | 0 | passed |
| 659cd62 | `--seed 102 --servers 4 --change-gap 15 --rate 1500 --set seal-lag=30s --set merge-after=5s` | 861 | 166,559 | 53,919 | 1,617 | 2 | **failed** (3) |
| 659cd62 | `--seed 103 --etcd --kafka --partitions 40 --ingesters 2 --set cache-memory=48MiB` | 799 | 163,502 | 48,373 | 1,030 | 0 | **failed** (3) |
| 659cd62 | `--seed 104 --etcd --bulk 4500000 --small-memory 32MiB --change-gap 20` | 814 | 171,362 | 55,406 | 1,406 | 0 | passed |
| 659cd62 | `--seed 105 --seconds 600 --only damage_disk --gap 0.5 --bulk 2000000 --small-memory 16MiB --no-timings` | 967 | 71,168 | 21,599 | 0 | 0 | **failed** (2) |
| 6f35075 | `--seed 205 --seconds 300 --only damage_disk --gap 0.5 --bulk 3000000 --no-timings` | 447 | 20,945 | 5,789 | 0 | 34 | passed |
| 6f35075 | Seed 105 again, with the same flags and on a like machine | 1,020 | 71,543 | 21,529 | 0 | 0 | passed |
| 6f35075 | `--seed 206 --seconds 600 --etcd --s3 --kafka` | 248 | 36,724 | 10,087 | 317 | 0 | passed |

The first four lasted 30 minutes each. Together they saw 6,839 merges, 705 replacements, 626 deletions and 267 rollbacks, 11,250 large
top-N answered from a cache, and 4,002 answered in several passes. `--plants` found its loss, duplicate, mix of versions, stale answer,
missed winner and silent gap on both commits.

Of 100,000 fresh simulation seeds on 659cd62 (`--first 710000000`), three failed: 710026727, 710060070 and 710099547, the last by losing
data under three faults at once. The audit met none of these. 6f35075 has fixes for them. Of 100,000 more on that
commit (`--first 720000000`), one failed: 720036233, in which data was reported missing without an excuse.

The four set-ups ran again on 6f35075 for 20 minutes each, with seeds 201 to 204 and 525, 542, 564 and 562 faults. No answer was wrong. The first and third passed.
The second failed on two more refusals of kind 3 below, under the old rule. **The fourth failed** (since [fixed](having.md)): four queries with `HAVING`, which could not be split, were refused
as too large, probably because `--node-memory` is now 256 MiB and was 512.

On 8c68295, after the fix for seed 720036233, `--seed 201 --seconds 600 --etcd --s3 --kafka` passed with 285 faults. Of 20,000 more seeds (`--first 730000000`) two failed:
in 730000319 and 730007723 one partition was still over 40 s behind, 15 s after 200 s of faults had ended. Their answers were right for their offsets. [The cause](bugs.md) is fixed.

## What it found

1. **Queries that could be split were refused as too large** under a small `--node-memory`, because the split's own sample was too large.
   Fixed in 659cd62. The audit's first run failed on such refusals, and it was then changed to excuse them all. That was a mistake, which
   a review caught. It now excuses only what cannot be split, and what the model confirms to have a million groups. That confirmation came
   after the runs on 659cd62, whose two refusals were taken at their word; the 34 on 6f35075 were confirmed.
2. **A server panicked if a mapped file was overwritten under a scan**: 11 times in 955 such faults. The process lived, and no client saw
   an error of it. Since 6f35075 that is a warning if the scan's own file has changed. Seeds 205, 105 and 206 had 25, 5 and 0 of these,
   and no panic. Any panic still fails the audit.
3. **A broker with little memory refuses a large group-by while it runs others**, even in a healthy cluster. The audit has always allowed that
   as a 429, but did not know it by PostgreSQL's 53000, and two runs failed on one such query each. It now allows both. Those records
   were not judged again.

The two runs with `--bulk` on 659cd62 were given 16 and 32 MiB instead of 8. That followed no failed run, but was done to avoid one: in a
trial just before, an earlier build refused a `COUNT(DISTINCT)` over 6 million rows at 8 MiB. The run with seed 205 has 8 MiB and 4.7 million rows.

In an early run four large top-N queries passed their 20 s deadline while a coordinator was down. The machine's load average was about 100
on 32 cores, and the median answer took 1 to 4 s. It did not happen on machines of their own.

The audit itself was wrong twice more. It sent old batches to Kafka again and waited for ever when Kafka refused them, and its threads
lost an increment of their count of bad events.

## Faults of deep storage, definitions and clocks

These came later, each behind a flag, so that the set-ups above are still the same. The one change to those is that `HAVING` no longer
excuses a refusal, since 2709eeb splits it, and that the last questions of each run have some.

- **Outages** pick the ingesters that lead the most partitions. The first version picked any, and met one that its last fault had left with none.
- **Losses are an episode of their own**, not a card in a storm. No fault harms a disk while a file is lost, so a last copy that goes was
  deleted by Baton, and nothing needs excusing but a deletion that was under way at the loss.
- **Clocks** are moved by 20 lines of C. libfaketime worked, but each killed node left two files in `/dev/shm`, named by a process id that
  the next run has too.

These runs had `--rate 400 --history 200000`, or thereabouts, and a few cores of a shared machine. No answer was wrong in any.
The first fixes are 6d8844c and ba9e876, and their review led to 2e802e0.

| Commit | Flags | Verdict |
|---|---|---|
| f59cf1b | `--seed 301 --seconds 1 --etcd --s3 --outages 9 --pace 2` | passed, with events up to 12.8 s late |
| f59cf1b | The same with `--seed 304 --ingesters 9 --servers 6` | **failed** `fresh` |
| f59cf1b | `--seed 302 --seconds 1 --losses 8 --servers 4 --redefine-gap 10 --partitions 10 --pace 4 --no-timings` | **failed** `last-copy` |
| First fixes | Seed 304 again | passed, up to 5.9 s late |
| First fixes | Seed 302 again | 160 segments restored and none lost; **failed** only on `HAVING`, which that build could not split yet |
| First fixes | `--seed 307 --seconds 1150 --etcd --s3 --kafka --ingesters 9 --servers 6 --outages 2 --losses 1 --clocks --redefine-gap 20 --pace 2` | passed: 506 faults, 37,110 answers |
| First fixes | `--seed 308 --seconds 1000 --losses 4 --clocks --redefine-gap 15 --pace 4 --partitions 10 --no-timings` | passed: 615 faults, 603 segments restored |
| After their review | Seeds 304 and 302 again | passed: up to 5.2 s late; 200 segments restored |
| After their review | `--seed 309 --seconds 1 --etcd --s3 --blackouts 6 --pace 2` | passed |
| After their review | The same with `--seed 310 --ingesters 9 --servers 6` | **failed** `no-failed-query` |

4. **Partitions stayed on an ingester that could not reach deep storage.** Of one among nine, all but one moved after about 7 s, and that one's
   events waited for 27 to 47 s. With three of the nine cut off, five partitions or more stayed. With three ingesters in all it never showed.
5. **Servers deleted the last good copy**, in 2 losses of 8: 18 segments. One server had been restarted and drained. The other woke from a pause
   to find its segments given to others.
6. **Saved events could not be read in one blackout of twelve**, and 72 queries failed, honestly. An ingester had restarted in
   the blackout before, which ended about a second earlier. Then another was killed, and the first took over a partition whose checkpoints, by its
   log, it could not fetch. The status had said `up` and `reading` in between, so that does not show whether a follower holds its tail.
   A cut-off ingester now [reads what it lacks from the log](cut-off.md). The audit's rule is unchanged. Two deaths closer together than that takes can still fail it.

## What it does not check

Loss of power, full disks, expiry, dropped tables, overlapping replacements, Kafka's transactions and lost data, backup and restore, TLS and
users, SQL beyond filtered group-bys, and latency. In storms it still puts damaged files in deep storage back itself, so it does not see a
loss that needs disks to fail while a file is lost.

## Cold rows, erasure, roll-ups and long queries

These came last, and each has a flag. Every run below also had `--erasure-gap` (4 to 6), and all but seed 4 had `--no-timings`. None broke a promise.

| Seed | Further flags | Faults | Right answers | Range requests to deep storage |
|---|---|---|---|---|
| 1 | `--seconds 200 --keep-local 60 --bulk 1000000` | 111 | 11,402 | 11,185 |
| 2 | `--seconds 300 --keep-local 60 --bulk 1000000 --long-queries --roll-ups 1 --s3 --etcd --s3-faults 1` | 174 | 15,936 | 6,225 |
| 3 | `--seconds 300 --keep-local 20 --long-queries --roll-ups 1 --redefine-gap 15 --clocks` | 210 | 15,954 | 7,080 |
| 4 | `--seconds 200 --keep-local 60 --bulk 1000000 --long-queries --erasures 1` | 48 | 12,592 | 2,801 |
| 5 | `--seconds 240 --keep-local 30 --bulk 1000000 --long-queries --roll-ups 2 --kafka` | 142 | 15,883 | 13,194 |

The rolled-up tables gave a further 12,164 right answers, and were refused 2,596 times as `rows_gone`.

One check was guessed wrongly. It required the result of an asynchronous query to be at the `version` of its 202, and failed for all 46 queries of
`--short --seed 13 --long-queries`. No document promises that: as for any change, the reply names a commit, and the query reads a version from just
before it. The check now requires a version that is no later than that commit, and no earlier than anything that finished before the request.

## Estimates

Coverage alone would be a weak test. A row that is counted twice moves an estimate by far less than its bounds, and a run's few hundred totals share one set
of draws, so their share says little. So the model draws its own sample, from the hashes in [samples.md](../docs/concepts/samples.md), and demands equality. It also
computes each count's and sum's variance, which sets a floor under the width of its bounds that needs no luck. Coverage is judged beside that, over all cells.

The level and the weights are taken from the reply, since they depend on the catalog. Loaded rows' draws are read once, since their seed is not told.

Every run below had `--estimates`. No estimate of the two main tables differed from the model's in any.

| Commit | Further flags | Faults | Right estimates | Verdict |
|---|---|---|---|---|
| Before 088cd54 | `--seed 901 --seconds 200 --keep-local 60 --erasure-gap 8 --roll-ups 1 --long-queries --redefine-gap 25 --no-timings` | 107 | 1,291 | **failed** `same-estimate` 6 times |
| 1f2d7da | `--seed 902 --short --roll-ups 1` | 45 | 798 | **failed** `same-estimate` once |
| 1f2d7da | `--seed 903 --seconds 1 --etcd --s3 --no-conditional-writes --ingesters 9 --servers 16 --brokers 2 --rate 400 --history 200000 --pace 0.7 --outages 2 --blackouts 1 --losses 1` | 38 | 2,238 | passed, with mirrors of the tail in use |
| 1f2d7da | `--seed 904 --seconds 1 --etcd --s3 --kafka --kafka-faults 4 --s3-faults 4 --intruders 2 --repeats 1` | 46 | 2,856 | **failed** `repeat-once`, where the audit was wrong |
| 1f2d7da | `--seed 905 --seconds 1 --keep-local 60 --erasure-gap 8 --roll-ups 1 --long-queries --redefine-gap 25 --rot 2 --retention 2 --erasures 1 --clocks --no-timings --pace 2 --rate 400` | 71 | 1,503 | passed |
| 6a194b6 | Seed 902 again, and `--short` with the seeds 911 to 913 | | 1,552 | passed |
| 6a194b6 | `--seed 906 --seconds 1 --keep-local 60 --bulk 1000000 --erasure-gap 6 --roll-ups 2 --erasures 2 --long-queries --redefine-gap 25 --rot 4 --retention 4 --repeats 1 --clocks` | 109 | 3,644 | **failed** `repeat-once` as above, and `rolled-up` and `estimate`, where the audit was wrong too |

With seed 901, bounds held for 209 of 212 totals, 99.9% of 128,109 cells of groups and of 9,671 cells of a top-N, and all 88 certain rows.

- **A partial answer chose its sample anew** for the time that was left, so two brokers gave an estimate and an exact answer at one version. Both were right as
  such. Since 6a194b6 it keeps the choice. At first it could not if its pilot's rows were missing, and the check was made to leave out a quarter of the questions for that.
  A review found that weaker, so such a query now fails, and the check covers all partial answers again.
- **Two more were found by hand,** and fixed in 9abd426. `WHERE __draw < 3` was itself estimated, as 0 to 324 where the truth was 349,885.
  And a ratio whose divisor the sample had missed failed the query as a division by zero.
- **`--repeats` uploaded a stored file,** which now has draws and is rightly refused. It takes the file from `baton load` through a proxy instead.
- **`--roll-ups` forgot a value while a late batch was still raw,** as `rows_read` showed, so 102 of its rows were rightly deleted. Its wait for leaves had trusted
  a partial answer, which leaves out raw rows in time that has a leaf. It now also requires the status to count no raw rows but those of open days.

### With packs, samples, mirrors and `forget` together

Each run had `--estimates`, and none gave a wrong answer or estimate. The first three had an 8-core machine each.

| Commit | Further flags | Faults | Right answers; estimates | Verdict |
|---|---|---|---|---|
| 758bf0b | `--seed 9101 --seconds 780 --etcd --s3 --kafka --kafka-faults 4 --s3-faults 4 --intruders 2 --repeats 1 --long-queries` | 153 | 46,515; 6,502 | passed |
| 758bf0b | `--seed 9102 --seconds 700 --keep-local 60 --bulk 1000000 --erasure-gap 6 --roll-ups 2 --erasures 1 --long-queries --redefine-gap 25 --rot 2 --retention 2 --repeats 1 --clocks` | 252 | 35,343; 5,024 | **failed** `stays-up` |
| 758bf0b | `--seed 9103 --seconds 760 --etcd --s3 --no-conditional-writes --ingesters 9 --servers 16 --brokers 2 --rate 400 --history 200000 --pace 0.7 --outages 2 --blackouts 1 --losses 1 --erasure-gap 10` | 210 | 76,861; 9,941 | passed |
| cf13758 | Seed 901 again | 114 | 12,494; 1,817 | passed |
| fd6eef2 | Seed 9102 again | 222 | 34,540; 4,859 | **failed** `honest-errors` once |
| 2bbaff0 | Seed 9102, after the fix for that | 242 | 35,954; 5,206 | passed, with timings, on a shared machine with a load average of 60 to 140 on 32 cores |
| e7b4ea6 | The flags of seed 9102, with `--seed 9301 --shaping 2` | 364 | 57,279; 8,566 | passed |

- **A coordinator panicked** when a heartbeat reached it before it had worked out what the servers hold. It now answers without knowing that.
- **An asynchronous query's result was gone** 0.2 s after all clocks had leapt a year, since its day was counted by the wall clock alone. A leader now also measures an hour.

Each has a test that failed before its fix.
On 758bf0b, `--hostile --seed 9104 --seconds 1200` passed with at most 636 MiB a node, and so did 3,000 seeds of the simulation from each of 5000, 905000, 1005000 and 2005000.

## Records that are shaped, by definitions that change

With `--shaping`, a record gives none, one or many rows, and which ones depends on the definition that read it. A client cannot know at which offset an update took effect.
So each definition writes its number into a computed column. The model reads each record's rows once, and demands one sequence of definitions that explains them all
and changes only where the answers' versions and offsets allow. Every other answer must then agree with those rows.

| Flags | Right answers about shaped rows | Definitions | Replayed rows | Verdict |
|---|---|---|---|---|
| `--short --seed 4 --seconds 1 --shaping 2 --redefine-gap 4 --losses 1`, before columns could be renamed | 1,036 | 24 | | passed |
| `--short --seed 3 --seconds 1 --shaping 3 --redefine-gap 5` | 1,519 | 45 | 1,120 | passed |
| `--short --seed 1 --shaping 3` | 1,643 | 50 | 899 | passed |

[The upgrades](upgrades.md#what-was-run) end with the same episode. It has found no bug on the main branch.

Three bugs were planted to see that it can (`scripts/plant-bugs --audit`). A replay that keeps its records, and a tail that is rebuilt by the newest definition, were found at once.
**A checkpoint by the old definition that commits after an update was missed.** It shows only if an answer falls between the two commits, which are milliseconds apart.
The episode now also makes updates while the ingesters are cut off from the coordinators, and that finds it.

With `--losses`, the audit used to leave sort keys and columns alone, since a lost checkpoint could not be rebuilt after they had changed. It now changes them there too.
