#!/usr/bin/env python3
"""A day of latencies that lie close together is no longer rolled up, since the sketches of quantiles have become finer.

Promise: docs/guides/roll-up.md, and upgrading.md: what a cluster did within its memory, it still does.
Cause: crates/scan/src/sketch/quantiles/mod.rs keeps up to 2,048 distinct doubles in a cell, unless they are widely spread. `leaf_sections` in
crates/server/src/summarise.rs gives up when the cells outgrow its memory.
Right: the day is rolled up, as is the control, whose latencies are whole milliseconds.
"""
from _quantiles import *

run(lambda: roll_up_latencies(0.2))
