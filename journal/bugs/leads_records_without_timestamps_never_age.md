# Ids of Kafka records without timestamps were never forgotten

**How it showed.** Of 30 events whose ids recurred after `within`, 10 counted, and there was no problem.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Such records left the partition's time at 0.

**Fix.** They get the time at which they are read, which is right for live events. In a backlog nothing tells how far apart they were, so
there an id that recurs is still dropped, and the table's problem says so. Never dropping them would have ended `dedupe` for such topics,
and stopping would have ended their ingestion.

**Test.** The script of this name.

**Cost.** These records alone go by the ingester's wall clock.
