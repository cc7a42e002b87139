#!/usr/bin/env python3
"""In a dense, sorted table, a sum of doubles tells a user with a row filter between which of its own values the hidden ones lie.

Promise: nothing in such a user's reply depends on a hidden row.

Cause: compaction cuts a dense day along the first sort column, at values that follow from all rows (server/src/compact.rs). Rows of
one file are added up together. A user who also has a writer's token chooses its own values, and so can search for those cuts.

Right: two tables that differ only in hidden rows give the same sum, once tuning has found the tenant column and the files
have been rewritten.
"""
from _cuts import compare_sums
from harness import run

run(lambda: compare_sums(awaits_rewrite=True))
