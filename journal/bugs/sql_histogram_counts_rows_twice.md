# `DS_HISTOGRAM` counted rows twice

**How it showed.** With the split points 35 and 15, five rows gave bins of 3, 0 and 4.

**Found by** the check of the clients against the promises.

**Cause.** Each bin was counted by its own ends, and nothing compared those.

**Fix.** Split points that descend, or are null, are refused. Computed ones are checked as the rows are counted.

**Test.** The script.

**Cost.** That refusal, which Druid has too.
