# An exploded lone object lost its own members

**How it showed.** With `--explode items`, a member got no column if only records with one object in the place of the array had it.

**Found by** a test of loads with files as other tools write them.

**Cause.** Inference looked only at the elements of arrays, while the decoder also makes a row of a lone value.

**Fix.** On the exploded path, lone values count as elements.

**Test.** `testing/bugs/repro/input_inferred_explode_drops_lone_objects_fields.py`.

**Cost.** None.
