# Renewing certificates without --hosts dropped the host names

**How it showed.** After `baton certs DIR`, as SECURITY.md advised, the new certificate had only `localhost`, so clients would refuse each restarted broker.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** The names came from the flag alone.

**Fix.** Without `--hosts`, the names are those of the certificate that is replaced.

**Test.** `renewed_certificates_...` in `cli/tests/commands/secured.rs`.

**Cost.** None.
