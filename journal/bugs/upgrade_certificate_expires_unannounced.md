# Nothing warned before the nodes' certificate expired

**How it showed.** Until the certificate expired, no status, metric or log told of it. Then queries failed, and the message advised `--ca`.

**Found by** the search for bugs at 665e1bf.

**Cause.** Nothing read a certificate's dates.

**Fix.** A node reads the dates of `node.pem`, `https.pem`, its certificate for etcd, and the authorities that signed them (`cli/src/certificate.rs`). For the last 30 days,
or the last sixth of a shorter life, it reports a problem to the status and logs it daily. `baton_certificate_expiry_timestamp_seconds` has the dates.
`baton certs` renews an authority that would end before the new certificate, with the same name and key, so nodes can still be restarted in turn.

**Test.** `upgrade_certificate_expires_unannounced.py`, the test in `certificate.rs`, and `renewed_certificates_...` in `cli/tests/commands/secured.rs`.

**Cost.** None. The certificates that librdkafka reads for Kafka are not watched.
