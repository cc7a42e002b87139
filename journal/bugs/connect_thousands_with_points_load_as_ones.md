# Thousands with points loaded as ones

**How it showed.** A table was inferred from a CSV with semicolons and numbers below 1,000. The next file's `12.000` was stored as 12.

**Found by** an independent test of the loads.

**Cause.** Only the inference asked whether points may separate thousands. A `long` takes 12.000 as it takes 12.0.

**Fix.** A load asks the same of each whole column of numbers without a `format`, unless commas separate the cells (`UnclearPoints` in `import/src/infer/points.rs`). It is refused
if all cells fit that reading, and some say more: `980` beside `1.250`, the type `long`, or another column's format `1.234,5`. A `double` with only cells like `1.250` still loads
as fractions, as it is inferred.

**Test.** The script of this name.

**Cost.** A file that means fractions by such cells needs the format `1,234.5`. The check was not timed. It ends at a column's first other number.
