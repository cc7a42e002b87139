# Clamped json number is compared as text

**How it showed.** `LEAST(GREATEST(JSON_VALUE(j, '$.a'), 0), 50)` makes 50 of 9 and leaves 200, since the inner call's result is compared as text.

**Found by** a later independent test of the clients and connectors.

**Cause.** By reading: `compare` in crates/sql/src/typing/json_scalars.rs wraps the inner call in `json_scalar_of_sort_key`, whose result is a plain
string and no JSON scalar. So a further `LEAST`, or a comparison with another `JSON_VALUE`, goes by the text.

**Fix.** Open. No fix has been tried yet.

**Test.** The script of this name, which is expected to fail.

**Cost.** None so far.
