# A rewritten export is computed twice (open)

**How it showed.** With `cost` defined as `cost * 1000`, an export whose times another tool had rewritten was loaded back with
costs a thousand times too large.

**Cause.** That file is the same, byte for byte, as a file of the table's events.

**Fix.** None can tell the two apart. [known_export_loaded_back](known_export_loaded_back.md) refuses each file that shows a sign
of being an export. What is left to try is to refuse every load into such a table until it has `--holds`, which would also refuse
its ordinary events.

**Test.** `testing/bugs/repro/input_rewritten_export_is_computed_twice.py`, which is expected to fail.

**Cost.** None.
