# A stray quote in CSV swallowed the lines after it

**How it showed.** Of 1,000 records 4 were loaded, with status 0.

**Found by** the search for bugs at 665e1bf.

**Cause.** The `csv` crate refuses nothing: the end of the file closes a quote, and text may follow a closing one.

**Fix.** `import/src/input/cells.rs` splits CSV strictly. Two stray quotes can also form a valid cell, so a record is refused if
its lines look like records (see `input_csv_lines_of_one_cell`). `--quoting on` or `off` settles it.

**Test.** The script of this name, and the tests in `cells.rs`.

**Cost.** New refusals: text after a closing quote, even a space, and the doubtful records above. A record may have 16 MiB, with
the cells that the table ignores. Speed not measured.
