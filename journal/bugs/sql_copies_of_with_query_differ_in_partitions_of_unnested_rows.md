# Uses of a WITH query differed in partitions of unnested rows

**How it showed.** `ROW_NUMBER() OVER (PARTITION BY tag)` paired strangers, where `tag` came from `UNNEST`.

**Found by** an independent test of queries.

**Cause.** The planner guessed whether a call sees one list, whose order must stay, or many, whose order must be settled.

**Fix.** It no longer guesses. The rows are sorted below the `UNNEST`, and numbered above it. That number settles the ties, so each list keeps its
order.

**Test.** The script of this name.

**Cost.** A sort and a numbering on one core, which outer conditions do not pass.
