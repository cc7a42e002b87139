# An INSERT followed a rename into a banned name

**How it showed.** A running `INSERT` committed after its table had got a name from which its user was banned.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Statements had their own function to commit, which compared only a hash of the user.

**Fix.** `Service::commit` in `api/src/commit.rs` makes every client's change. It checks the name and the rights again, and sends what it
saw as `Premises`, which the coordinator requires in the commit itself. An `INSERT` is judged under its table's present name.

**Test.** The script of this name, and the test in `catalog/src/premises.rs`.

**Cost.** Format 10, so until an upgrade is finished only the broker checks. A change pins one more version. Not measured.
