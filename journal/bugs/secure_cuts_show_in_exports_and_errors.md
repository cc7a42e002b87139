# Errors and exports still show where files are cut

**How it showed.** Under a row filter, a failing cast quoted `b` in one table and `x` in its twin. The script's small exports agree, but one of several rounds follows the files.

**Found by** a search for siblings of [the leak in sums](secure_cuts_show_until_the_rewrite.md).

**Cause.** A scan ends at its first error. Exports, streamed results and stages pass rows on file by file.

**Fix.** None yet. Sorting each finished scan was built, and ends it only for results of one round. These are left to try:

- Go on after an error, and report the least message. Kernels fail for a whole batch, so each would have to be halved down to its rows.
- Cut an export's rounds by time across all files, and sort each by time and values. Each file of a dense day is then read many times.
- Make the sums of later stages exact too.

**Test.** The script of this name. It is expected to fail.

**Cost.** None so far.
