# Bugs, and what found them

## Segments

- **Release builds rejected every JSON event**, through a miscompilation in rustc 1.95. Found by the first timing run; see
  [segment-format.md](segment-format.md#what-went-wrong).
- **Half a surrogate pair in an ignored field rejected its event.** Found by the differential test against serde_json.
- **Asking for a constant column's zone bounds panicked.** Found by the generated scans.

## Storage and the log

- **A writer could fill a hole in the middle of the file sequence**, where both files of a commit had been deleted, and be told
  that it had won. Found by the test that damages each copy in each way. Writers now look one position ahead, as readers do.
- **A damaged snapshot of the built-in log stayed the newest by name**, so the log would have been lost again at every start.
  Found by reading the recovery while writing the damage test; it has a test of its own now.

## SQL

See [pushdown.md](pushdown.md#what-went-wrong).

- **`ORDER BY` put a computed -0.0 before 0.0 at the broker, though they are equal.** Found by the generated queries.
- **A sum in two steps reported an overflow that the total did not have.** Found by running every case with and without pushdown.
- **Chained `WITH` queries ran the broker out of memory while being planned.** Found by the hostile queries.

## Commands and routes

- **A node that was forgotten just after it stopped joined again**, no longer draining, because its last heartbeat still
  counted as fresh. Found by the test that drains, stops and forgets a server. Forgetting now waits out that second.
- **A token that had just been replaced got 403 in place of 401**, when the broker learned of it only as the query pinned.
  Found by the row filter's test. No row was shown.
- **A change that was repeated after the floor had passed its stamp got a 409**, which promises that nothing happened,
  though the first copy may have been committed. Found by reading the errors against docs/api.md. It is now an unknown outcome.

## Long runs

- **Nodes' memory only ever grew.** Each stall started blocking threads that never ended, each with its own heap. Found by the
  30-minute benchmark; see [levelling-off.md](levelling-off.md#memory), which also has two problems that are still open.
