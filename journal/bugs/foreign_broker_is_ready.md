# A broker with another authority's certificate was /ready

**How it showed.** It gave 200 at `/ready`, though it could reach no other node. A rolling restart would have gone on.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** A broker was ready once it had read the catalog, which needs no other node.

**Fix.** No node is ready if its own `ca.pem` refused its certificate at its start, or if it has refused the certificate of every node that it has called.
A broker that starts while no coordinator answers is still ready.

**Test.** `a_broker_with_another_authoritys_certificate_is_not_ready` in `cli/tests/commands/secured.rs`.

**Cost.** None.
