# The admin of one table kills the broker and the leading coordinator with a table file, even one that is refused

**Open.** No fix has been tried yet.

**Test.** `testing/bugs/repro/secure_table_file_memory.py`, which is expected to fail. Its first lines give the promise, the suspected cause and the right behaviour.
