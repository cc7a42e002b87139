# A reader's few queries make tuning commit their costly expression as a summary, whose jobs then block other tables' upkeep

**Open.** No fix has been tried yet.

**Test.** `testing/bugs/repro/secure_reader_poisons_tuning.py`, which is expected to fail. Its first lines give the promise, the suspected cause and the right behaviour.
