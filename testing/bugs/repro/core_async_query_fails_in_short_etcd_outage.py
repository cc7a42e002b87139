"""An asynchronous query that ends while etcd is away for 10 s fails for good, and its finished result is thrown away.

Promise: LQ2 (docs/guides/long-queries.md): long queries survive lost nodes, and fail if data is out of reach for two minutes.
Cause: `store` in crates/api/src/http/long_queries.rs retries the write of the result, but not the `broker.head()` before it, which gives
up after 5 s. `run_to_end` then waits for the catalog to return, only to commit that error.
Right: the query ends with its result.
Needs: etcd.
"""
import signal
import time

from harness import Cluster, call, need, now_ms, promised, run, until


def result_after(cluster, etcd, outage):
    """The paused server stands for a query that takes a few seconds."""
    server = cluster.role("server")[0]
    cluster.signal(server, signal.SIGSTOP)
    status, begun = cluster.call("/v1/queries", {"query": "SELECT SUM(n) FROM t WHERE n % 2 = 1", "cache": False})
    need(status == 202, f"the query got {status} {begun}")
    path = f"/v1/queries/{begun['id']}"
    time.sleep(3)
    need(cluster.call(path)[1].get("state") == "running", "the query ended too soon")
    if outage:
        etcd.send_signal(signal.SIGSTOP)
    cluster.signal(server, signal.SIGCONT)
    time.sleep(outage)
    etcd.send_signal(signal.SIGCONT)
    need(until(lambda: cluster.call(path)[1].get("state") in ("done", "failed"), 80, 0.5), "the query did not end")
    reply = cluster.call(f"{path}/result")[1]
    return reply.get("rows", reply)


def main():
    cluster = Cluster("--threads", "2", "--memory", "2GiB", "--servers", "1", "--ingesters", "1", "--etcd", "127.0.0.1:2379")
    etcd = cluster.spawn(["etcd", "--data-dir", f"{cluster.dir}/etcd"])
    need(until(lambda: call("http://127.0.0.1:2379/health")[0] == 200), "etcd does not start")
    with cluster:
        cluster.create("t", {"n": "long"}, replicas=1)
        cluster.load("t", [{"__time": now_ms(), "n": n} for n in range(100)])
        got = result_after(cluster, etcd, 0)
        need(got == [[2500]], f"the control got {got}")
        got = result_after(cluster, etcd, 10)
        need(cluster.rows("SELECT COUNT(*) FROM t") == [[100]], "the cluster did not recover")
        promised(got == [[2500]], f"after etcd was away for 10 s, the query's result is {got}")


run(main)
