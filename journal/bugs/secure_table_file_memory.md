# A table file took the broker and the coordinator past their memory

**How it showed.** A file of 31 KB with many `REPEAT` constants killed both. So did six dry runs with a nested Avro schema.

**Found by** the search for bugs at 665e1bf.

**Cause.** The broker kept every folded constant until the coordinator refused the change, and compiled schemas in its own process.

**Fix.** A table's formulas are counted as they are compiled, and refused beyond 1 MiB. Each summary, a deletion's condition and a row filter are
checked as soon as they are compiled. A new schema is compiled in a worker process, and the file itself counts against the broker's memory meanwhile.

**Test.** The script; `folded_constants_are_limited_together`; `testing/audit/run --hostile`.

**Cost.** A schema that needs more than a worker's memory is refused. That limit follows the broker's `--query-memory`, not the ingesters' memory.
