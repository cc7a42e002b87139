# Letter in both cases empties other columns

**How it showed.** A column `t` that reads the field `T` is null for good once a nested object has had `t` and `T`, or one rejected record has. It came with a
fix.

**Found by** an independent check of the fixes.

**Cause.** By reading: `Selection::fields` in crates/decode/src/selection.rs notes a letter without its path, and before the record is accepted.
`Conventions::exact_names` then holds at every depth, and nothing tells of it or takes it back.

**Fix.** Open. None has been tried yet.

**Test.** The script of this name, which is expected to fail.

**Cost.** None so far.
