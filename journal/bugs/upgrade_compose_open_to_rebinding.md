# A web page could use a cluster that the Compose file had started

**How it showed.** A request with another site's name in `Host` read and dropped a table.

**Found by** the search for bugs at 665e1bf.

**Cause.** `--allow-unauthenticated-network`, which a container needs, also turned off the check of `Host`.

**Fix.** A node with neither TLS nor a token always checks `Host`. It takes localhost, addresses, its advertised name and `--host-names`.
The Helm chart and the systemd unit's settings have TLS, and were not open.

**Test.** The script, and `an_open_cluster_stays_on_loopback_and_away_from_other_sites`.

**Cost.** Whoever calls such a node by another name, Prometheus included, must list that name.
