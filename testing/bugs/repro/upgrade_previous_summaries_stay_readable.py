#!/usr/bin/env python3
"""Checks that each rolled-up summary of the previous release is read by its own text, or by the one that the error quotes.

Promise: docs/guides/roll-up.md, "A text has one meaning", and stored data opens whole in every later release.
Right: see _kept.py.
"""
from _kept import check
from _upgrade import V0_3_1
from harness import run

run(lambda: check(V0_3_1, taken=58, least_answered=56))
