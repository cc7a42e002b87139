# Letter in both cases empties other columns

**How it showed.** A column `t` that reads the field `T` is null for good once a nested object has had `t` and `T`, or one rejected record has. It came with a
fix.

**Found by** an independent check of the fixes.

**Cause.** By reading: `Selection::fields` in crates/decode/src/selection.rs notes a letter without its path, and before the record is accepted.
`Conventions::exact_names` then holds at every depth, and nothing tells of it or takes it back.

**Fix.** A letter is noted with its path, and counts once its record is accepted. A schema's counts at once, since its fields are resolved only once.

**Test.** The script of this name.

**Cost.** `E` still fills a missing `e` until a record has had both. Until then, nothing tells such a feed from one that spells `e` as `E`.
