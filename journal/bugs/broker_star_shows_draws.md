# `*` showed the hidden draws

**How it showed.** A table called `cad__drawings` had the column `__draw` under `*`.

**Found by** the search for bugs at 665e1bf.

**Cause.** The query's text was searched for the name.

**Fix.** Its names are searched, and only for exactly that one.

**Test.** `testing/bugs/repro/broker_star_shows_draws.py` and `crates/sql/tests/sql/engine.rs`.

**Cost.** None.
