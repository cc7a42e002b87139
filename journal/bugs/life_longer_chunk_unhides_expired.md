# A longer chunk showed expired rows again

**How it showed.** Rows came back when only the chunk was changed from a minute to a day.

**Cause.** The borders are rounded down to the present chunk.

**Fix.** A change of the chunk records the borders, and none is rounded down past them. A first `keep.raw` still moves the border back to
midnight, for less than a day: a leaf cannot answer for a part of an hour, so holding the border would fail queries, or hold up the roll-up.

**Test.** `testing/bugs/repro/life_longer_chunk_unhides_expired.py`, and
`a_longer_chunk_leaves_the_border_of_expiry_where_it_is_until_it_has_caught_up`.

**Cost.** Format 8.
