# Counting an event once, though it is sent twice

## The problem

Producers retry, and Baton counted each offset once, so a retried event was billed twice. Removing repeats in SQL took 5 s for 18 million rows, or was refused.
The aims, at 600,000 events/s and a window of ten minutes, were at most 15% more CPU for ingestion, 20 bytes of memory an id, nothing for queries, and a takeover within 15 s.

## The rules

[The guide](../docs/guides/deduplication.md) has the meaning. [testing/models/dedupe.py](../testing/models/dedupe.py) has the nine rules that keep it, and visits all 67,639 states of
four events, three moments, takeovers, checkpoints that are thrown away, erasures and a partition that is added. Without any one rule it finds a wrong result within 13 steps.
The rules were worked out before the code, but the model was written after the first draft, and found nothing in them.
