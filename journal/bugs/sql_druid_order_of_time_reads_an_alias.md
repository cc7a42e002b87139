# The order of time on Druid's route read an alias

**How it showed.** A query by a bucket of time was refused if it showed that as a number or a text `AS __time`. No release had this.

**Found by** an independent test of [another fix](sql_druid_routes_differ_on_nulls_and_order.md).

**Cause.** The bucket was copied into an `ORDER BY`, where `__time` means the result's column.

**Fix.** The copy names its table. Above a join or a subquery without a name, the order is by the bucket's `MIN`, since an aggregate reads the input.

**Test.** The script of this name.

**Cost.** One more aggregate in the second case.
