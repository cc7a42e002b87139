#!/usr/bin/env python3
"""Until files that were cut before a grant are rewritten, a sum of doubles tells where hidden values lie.

Promise: nothing in the reply to a user with a row filter depends on a hidden row.

Cause: see secure_files_are_cut_at_hidden_values.py. Queries do not wait for the rewrite.

Right: two tables that differ only in hidden rows give the same sum from the grant on.
"""

from _cuts import compare_sums
from harness import run

run(lambda: compare_sums(awaits_rewrite=False))
