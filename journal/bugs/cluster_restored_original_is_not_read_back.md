# A restored original was not read back

**How it showed.** A store acknowledged a restore and lost it. The server then deleted the last good copy.

**Found by** the search for bugs at 665e1bf.

**Cause.** `DeepStore::restore` returned the outcome of the write.

**Fix.** It reads the file back and verifies it, for servers and ingesters alike. A release that fails is asked for again.

**Test.** `testing/bugs/repro/cluster_restored_original_is_not_read_back.py`.

**Cost.** One more read of each file that is restored.
