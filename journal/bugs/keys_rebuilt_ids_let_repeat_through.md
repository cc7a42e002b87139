# Rebuilt ids let a repeat through

**How it showed.** A repeat counted twice after a file of ids was lost, if one of its checkpoints had filtered all its records.

**Found by** an independent test of the fixes to keys.

**Cause.** The rebuild passed over tail entries without rows.

**Fix.** That of [the rebuild's other gaps](keys_rebuild_of_ids_misses_stamps.md).

**Test.** The script of this name.

**Cost.** See there.
