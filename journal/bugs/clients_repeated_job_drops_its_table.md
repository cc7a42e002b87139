# A repeated job dropped its table

**How it showed.** A drop and a creation that were both repeated with their keys left no table.

**Found by** an independent test of the clients.

**Cause.** That of `core_late_copy_of_drop_takes_new_table`.

**Fix.** A statement with a key that finds nothing to do commits its receipt all the same, with an operation that has no effect.

**Test.** The script of this name.

**Cost.** One commit.
