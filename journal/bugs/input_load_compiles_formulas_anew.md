# A load and a topic computed a column differently

**How it showed.** After an upgrade, a topic kept its stored formula for `CAST(d AS DECIMAL(10, 1))`, while `baton load` rounded.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** The command compiled the table's text with its own release.

**Fix.** It asks the broker for the stored formulas.

**Test.** `testing/bugs/repro/input_load_compiles_formulas_anew.py`.

**Cost.** One more request, with a new option. With a broker of an earlier release, the command still compiles the text itself.
