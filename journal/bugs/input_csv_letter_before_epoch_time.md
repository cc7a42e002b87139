# A letter before a time in milliseconds is taken for stray quotes (open)

**How it showed.** The record `"Hi Bob,\nthanks,\nAnn",1704067200000` is refused. It came with the fix of
[input_csv_stray_quote](input_csv_stray_quote.md), and no release had it.

**Cause.** A number may be no time, so a line with an empty cell in its place counts as a record.

**Open.** The check does not know which column is the time. Telling it has not been tried. Nothing is lost, and the error names `--quoting on`.

**Test.** `testing/bugs/repro/input_csv_letter_before_epoch_time.py`, which is expected to fail.
