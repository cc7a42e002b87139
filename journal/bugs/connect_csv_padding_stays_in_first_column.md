# The padding of CSV stayed in its first column

**How it showed.** A file as `psql` prints it stored ` Leeds`. A header with a space before a quoted name gave a null column.

**Found by** a reading of earlier fixes.

**Cause.** Spaces were skipped only after a delimiter, and only if all of the header's had one.

**Fix.** The header decides a `Padding` (`import/src/input/cells.rs`): around all cells, around quoted ones, or none. It applies to each cell alike.

**Test.** The script of this name.

**Cost.** A table whose `from` has such a name's quotes is refused with the name to use, as for spaced headers.
