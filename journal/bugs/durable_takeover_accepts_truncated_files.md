# A takeover accepted files that were cut short

**How it showed.** A backup had a segment without its last byte, or with no byte at all, and the takeover succeeded. No answer was wrong, since
readers check each file, but the operator learned of it only after the former catalog was gone.

**Found by** reading the takeover's checks.

**Cause.** It compared only names.

**Fix.** It reads the last byte of each file that the catalog needs, and treats a file that ends too early like a missing one. It does not
verify checksums, which would mean reading all of deep storage.

**Test.** The script.

**Cost.** One request for each file, 64 at a time.
