# One spurious 404 stopped a node that had just started

**How it showed.** In an audit with faults of S3, a coordinator exited after its restart, and said that its deep storage was a copy.

**Found by** the check of the promises at 6f6ac6a (`audit-services`, seed 180001).

**Cause.** A node that starts has a coordinator write a mark, and took one failed read of it for proof that the two use different storage.

**Fix.** The mark is absent only if a listing lacks it too (`compare_with_coordinators` in `crates/cli/src/node/admission.rs`).

**Test.** `testing/bugs/repro/durable_passing_404_stops_starting_node.py`.

**Cost.** One listing, if the read finds nothing.
