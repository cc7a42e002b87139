# A leaf of an earlier release with over 16 spans fixed the summaries of an empty day

**How it showed.** By reading: rows that came into such a day were rolled up without a summary that the table declares.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** A file keeps 16 spans, so the narrowest gaps were closed, and their days looked filled.

**Fix.** If a leaf has 16 spans and each gap that is left could hold a day, only the ends of its spans count as filled. Rows in its other
days stay raw.

**Test.** `a_day_stays_raw_that_may_have_been_empty_when_a_leaf_with_too_many_spans_came_to_reach_across_it`.

**Cost.** Late rows can stay raw in some days of such a leaf that did have rows.
