# Nothing warns before the nodes' one certificate expires, and when it has, queries fail while the status shows no problem

**Open.** No fix has been tried yet.

**Test.** `testing/bugs/repro/upgrade_certificate_expires_unannounced.py`, which is expected to fail. Its first lines give the promise, the suspected cause and the right behaviour.
