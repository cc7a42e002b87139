# A parameter selected other rows than its literal

**How it showed.** A later `$1::date` made the whole parameter a date. A `numeric` matched a neighbouring id, and `__time < $1`
lost a row within the same millisecond.

**Found by** the search for bugs at 665e1bf.

**Cause.** The last cast gave the type. Numerics were read as doubles, and times and intervals were rounded down.

**Fix.** The first use gives the type. `Parameter::decimal` and `Parameter::time` keep the digits where they matter, and the
planner treats those as it treats the literal. Druid's SQL uses both too.

**Test.** The script, and `crates/cli/tests/clients/postgres/prepared.py`.

**Cost.** An interval with a fraction of a millisecond is refused, as its literal is. A `numeric` that a double cannot stand for
is planned for each value. Not measured.
