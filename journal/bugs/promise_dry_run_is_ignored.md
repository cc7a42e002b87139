# Routes made their change in spite of `?dry_run=true`

**How it showed.** A replay, creating a table, a grant, dropping a user and a drain took effect with `?dry_run=true`. A drop also
ignored a body of `{"dry_run": true}`, and `If-Match`.

**Found by** the search for bugs at 665e1bf.

**Cause.** Only handlers that had parameters looked at the query string, and likewise for bodies.

**Fix.** `api/src/http/strict.rs` derives from a handler's argument types which parts of a request it reads, and refuses the
others before it runs. An extractor that does not say so does not compile.

**Test.** The script, and `every_route_refuses_what_it_does_not_read`.

**Cost.** New refusals: unknown parameters, bodies and `If-Match`, and `drop_summaries` without `forget`. Speed was not measured.
