# While one server's scans hang, large queries run into their deadline after the first five, though the other server has all their rows

**Open.** No fix has been tried yet.

**Test.** `testing/bugs/repro/cluster_hung_server_times_queries_out.py`, which is expected to fail. Its first lines give the promise, the suspected cause and the right behaviour.
