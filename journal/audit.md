# The audit: a second check of the promises

[audit/](../audit/README.md) was written from the brief and the documents, without sight of the code or of `check/`.
[PROMISES.md](../audit/PROMISES.md) lists what it checks, and what it does not.

## Why it is built as it is

- **Every answer is recomputed.** `as_of` fixes the rows, so a model can give the one right result of any group-by. That is how
  top-N is held to be exact under faults. The model uses NumPy, as answers over 100,000 groups are common.
- **Fences are not taken on trust.** A probe finds the first event that survived a change, and the judge holds that between the
  offsets seen before and after. A wrong fence then shows as wrong answers.
- **Clients without `as_of`** (Druid's, PostgreSQL's) ask only what can still be decided: counts by partition, or about events known to be saved.
- **A run must show that it met what it tests:** merges, summaries, cache hits, split queries. Otherwise it fails.

## What it found on the way

No wrong answer, and two defects.

1. **Queries that could be split were refused as too large** under a small `--node-memory`, because the split's own sample was too large.
   The audit's first run failed on such refusals, and it was then changed to excuse them all. That was a mistake, which a review caught:
   it now excuses only what cannot be split, or what is refused with its number of groups.
2. **A server panics if a mapped file is overwritten under a scan.** The process lives, the piece is declined, and no client saw an error
   of it. It is documented in [failures.md](../docs/failures.md) and not fixed. The audit still fails on it.

In one run four large top-N queries passed their 20 s deadline while a coordinator was down. The machine's load average was about 100
on 32 cores, and the median answer took 1 to 4 s.

The audit itself was wrong twice more. It sent old batches to Kafka again and waited for ever when Kafka refused them, and its threads
lost an increment of their count of bad events.
