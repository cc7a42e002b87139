# Parquet's categories of booleans made a load panic

**How it showed.** The file was called damaged, and one with categories of decimals was refused.

**Found by** an independent test of the clients and connectors.

**Cause.** Arrow's hint of a dictionary was kept for values of which the reader can make none.

**Fix.** Only strings are read as dictionaries.

**Test.** The script of this name.

**Cost.** None.
