# A sample could not be read from deep storage while a json column was being forgotten

**How it showed.** With the sample's holder down, a query of `JSON_VALUE(j, ...)` got a 503 that called the file damaged.

**Found by** the search for bugs at 665e1bf.

**Cause.** Only the path column was fetched, but the scan reads a column that is being forgotten itself.

**Fix.** Such a column is fetched too.

**Test.** `testing/bugs/repro/life_forget_json_read_through.py`.

**Cost.** None.
