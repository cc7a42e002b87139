#!/usr/bin/env python3
"""A summary of 0.3.0 keeps an answer that was wrong there, or cannot be read by any text.

Promise: docs/guides/roll-up.md, "A text has one meaning", and stored data opens whole in every later release.
Right: see _kept.py.
"""
from _kept import check
from _upgrade import V0_3
from harness import run

run(lambda: check(V0_3, taken=73, least_answered=22))
