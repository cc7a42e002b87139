# An image built from the repository's Dockerfile, such as example.com/baton:0.2.0. Required.
image: ""
imagePullSecrets: []

# Such as s3://BUCKET/PREFIX. Required.
deepStorage: ""
# This switch is explained at `etcd` in crates/cli/src/node/storage.rs.
# The members of etcd, as HOST:PORT. Without any, the catalog is kept in deep storage.
etcd: []
# A Secret with ca.pem, node.pem, node.key and admin.token, as `baton certs` makes them. Required.
tlsSecret: ""
# A Secret whose keys become variables of every node, such as AWS_ACCESS_KEY_ID.
envSecret: ""
# For a service account that has a role for the bucket.
serviceAccountName: ""
# Any of docs/reference/settings.md, for all nodes, such as `repair-grace: 5m`.
settings: {}

# Values of the label topology.kubernetes.io/zone. Each zone gets the `replicas` of ingesters and of servers,
# and a segment's copies go to different zones. Without zones, they go to different machines.
# With zones, a simulated loss of one of three left no part without a copy; the gain over having none was not measured.
# It is empty because only you know the zones' names. With it you must restart ingesters and servers yourself
# (docs/guides/deploying.md). Set it when the cluster spans zones. See journal/placement.md.
zones: []

# A node fits its buffers to its `memory`. Servers also gain from whatever the machine has left for its page cache.
coordinator: {replicas: 3, cpu: 1, memory: 2Gi}
ingester: {replicas: 2, cpu: 4, memory: 8Gi}
server: {replicas: 3, cpu: 8, memory: 32Gi, disk: 500Gi, storageClassName: ""}
broker: {replicas: 2, cpu: 4, memory: 16Gi}
