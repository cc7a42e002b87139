# A parameter that was used twice was refused

**How it showed.** `__time >= $1 AND day >= $1` had conflicting types.

**Found by** an independent test of the clients and connectors.

**Cause.** DataFusion's list of parameters demands one type for all uses.

**Fix.** The first use decides, as the reference says.

**Test.** The script of this name.

**Cost.** None.
