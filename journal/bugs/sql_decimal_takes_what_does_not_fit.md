# Decimal takes what does not fit

**How it showed.** TRY_CAST and CAST to DECIMAL(10, 2) let a number of twelve digits through, so a sum includes values that should be null.

**Found by** a later independent test of the clients and connectors.

**Cause.** By reading: crates/sql/src/rewrite/casts.rs makes only a rounding of a decimal's sizes.

**Fix.** Open. A check changes what every such cast compiles to, so it must go by the cluster's format and keep rolled-up days readable. That has not
been tried.

**Test.** The script of this name, which is expected to fail.

**Cost.** None so far.
