# An inferred map dropped later keys

**How it showed.** Each key that inference saw became a column.

**Found by** the independent search for bugs at 92073b48.

**Cause.** It saw records as JSON, in which a map looks like a record.

**Fix.** The decoders mark maps for inference, which makes them `json`.

**Test.** The script of this name.

**Cost.** Not measured.
