# Exploded scalars beside an object were stored as null

**How it showed.** With `--explode tags`, `["red", "blue"]` gave two rows of nulls if another record had an object there.

**Found by** a test of the fix for [input_inferred_explode_drops_lone_objects_fields](input_inferred_explode_drops_lone_objects_fields.md).

**Cause.** If any element had members, only those became columns. Since that fix a lone object was enough, where the load had been refused.

**Fix.** If some elements are scalars or arrays, a `json` column has each element, beside the members' columns. A note says so.

**Test.** `testing/bugs/repro/input_inferred_explode_drops_scalars.py`, and `exploded_elements_that_are_not_objects_are_kept`.

**Cost.** Such a table stores its objects twice, also if the only scalar is `""` in the place of a list.
