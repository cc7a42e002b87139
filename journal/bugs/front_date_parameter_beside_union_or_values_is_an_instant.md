# A parameter beside dates from a `UNION` with a null, or from `VALUES`, was an instant

**How it showed.** `d = $1` over a report with a total row found nothing, if asyncpg or JDBC ran in another zone than the session.

**Found by** a test of the clients. It is a gap in the fix for [front_date_parameter_is_an_instant](front_date_parameter_is_an_instant.md).

**Cause.** `Walk::columns` in `crates/sql/src/inference.rs` took a union's null for an instant, as it did a string in `COALESCE`, and knew no types for `VALUES`.

**Fix.** A null or a string takes the type of the values beside it, and `VALUES` of dates are dates, as everywhere else.

**Test.** `testing/bugs/repro/front_date_parameter_beside_union_or_values_is_an_instant.py`.

**Cost.** None.
