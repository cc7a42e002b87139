#!/usr/bin/env python3
"""A day of latencies by host is no longer rolled up, and its summary loses the level of hours, since the sketches of quantiles have become finer.

Promise: docs/guides/roll-up.md, and upgrading.md: what a cluster did within its memory, it still does.
Cause: crates/scan/src/sketch/quantiles/mod.rs keeps each of up to 2,048 distinct doubles in 16 to 32 bytes, about ten times what a cell took
before. `leaf_sections` and `sections` in crates/server/src/summarise.rs give up when the cells outgrow a quarter of `job-memory`.
Right: the day is rolled up, as is the control, whose latencies are whole milliseconds.
"""
from _quantiles import *

run(lambda: roll_up_latencies(0.6))
