# One user's subjects pushed out other users' keys

**How it showed.** After 10,000 subjects had each sent a key, another user's repeated `INSERT` counted twice.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Each subject had a user's share of the receipts.

**Fix.** A receipt names its user too, and the user with the most loses one. Among that user's subjects, one with over a hundredth of the
keys loses first, and otherwise the oldest key goes. Making all subjects one sender would let each push out the others' keys, so that is
done only until an upgrade is finished.

**Test.** The script of this name, and the tests in `catalog/src/receipt.rs`.

**Cost.** Format 10. A full catalog groups its senders for each new key. Not measured.
