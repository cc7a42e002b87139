# `JSON_MERGE` killed a server

**How it showed.** A few small queries took 500 MB each.

**Found by** the search for bugs at 665e1bf.

**Cause.** It built a tree of all its arguments, which takes 80 times their text.

**Fix.** It merges the canonical texts, two at a time, and holds each step to 1 MiB.

**Test.** `testing/bugs/repro/secure_json_merge_kills_server.py` and `crates/sql/tests/sql/cases/functions.txt`.

**Cost.** A merge is refused if a step passes 1 MiB, even if a later argument would replace that part.
