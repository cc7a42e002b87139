# The systemd unit cut short a --stop-delay above 10 s

**How it showed.** By reading: a node takes its `--stop-delay` and up to 10 s more, and the unit killed it after 20 s, with its requests in flight.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** `TimeoutStopSec=20`.

**Fix.** The unit allows ten minutes, and [the guide](../../docs/guides/upgrading.md) says what to raise beyond that, or with Compose or Helm.

**Test.** None, since the tests have no systemd.

**Cost.** A node that hangs while it stops is killed later.
