# Cast long beside fraction still loses digits

**How it showed.** INSERT into a double still silently rounds 9007199254740993 if it is written with ::bigint or inside SELECT * FROM (VALUES ...),
and another row has a fraction; alone it is refused.

**Found by** a later independent test of the clients and connectors.

**Cause.** By reading: `plain_values` in crates/api/src/statements/syntax.rs sees only single tokens of the outermost list.

**Fix.** Open. No fix has been tried yet.

**Test.** The script of this name, which is expected to fail.

**Cost.** None so far.
