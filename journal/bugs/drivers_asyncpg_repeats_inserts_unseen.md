# asyncpg repeated a batch of INSERTs unseen

**How it showed.** A column was widened during `executemany`, and the first rows were stored twice.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Drivers take the error for changed types to mean that all was undone.

**Fix.** Once a transaction has changed something, that error and the one for an unknown statement get the state 55000, on which no driver
retries.

**Test.** The script of this name.

**Cost.** Not measured.
