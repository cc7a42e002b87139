"""If etcd is away for 8 s just after an asynchronous query began, no broker ever takes it over, however much later its own broker dies.

Promise: LQ3 (docs/guides/long-queries.md): if its broker stops, another starts it again.
Cause: `save` in crates/api/src/http/takeover.rs tries once, a second after the start. If that fails, it logs a warning and never tries
again, although the query may run for a day.
Right: the query is saved once the outage is over, and ends with its result.
Needs: etcd.
"""
import signal
import time

from harness import Cluster, call, need, now_ms, promised, run, until


def result_after(cluster, etcd, broker, outage):
    """The paused server stands for a query that takes half a minute."""
    server = cluster.role("server")[0]
    cluster.signal(server, signal.SIGSTOP)
    status, begun = call(f"{broker['url']}/v1/queries", {"query": "SELECT SUM(n) FROM t WHERE n % 2 = 1", "cache": False})
    need(status == 202, f"the query got {status} {begun}")
    path = f"/v1/queries/{begun['id']}"
    if outage:
        etcd.send_signal(signal.SIGSTOP)
        time.sleep(outage)
        etcd.send_signal(signal.SIGCONT)
    time.sleep(25 - outage)
    need(cluster.call(path)[1].get("state") == "running", "the query ended too soon")
    cluster.signal(broker, signal.SIGKILL)
    cluster.signal(server, signal.SIGCONT)
    need(until(lambda: cluster.call(path)[1].get("state") in ("done", "failed"), 120, 0.5), "the query did not end")
    reply = cluster.call(f"{path}/result")[1]
    return reply.get("rows", reply)


def main():
    sizes = ["--threads", "2", "--memory", "2GiB", "--servers", "1", "--ingesters", "1", "--brokers", "3"]
    cluster = Cluster(*sizes, "--etcd", "127.0.0.1:2379")
    etcd = cluster.spawn(["etcd", "--data-dir", f"{cluster.dir}/etcd"])
    need(until(lambda: call("http://127.0.0.1:2379/health")[0] == 200), "etcd does not start")
    with cluster:
        cluster.create("t", {"n": "long"}, replicas=1)
        cluster.load("t", [{"__time": now_ms(), "n": n} for n in range(100)])
        got = result_after(cluster, etcd, cluster.role("broker")[1], 0)
        need(got == [[2500]], f"the control got {got}")
        got = result_after(cluster, etcd, cluster.role("broker")[2], 8)
        need(cluster.rows("SELECT COUNT(*) FROM t") == [[100]], "the cluster did not recover")
        promised(got == [[2500]], f"its broker died 17 s after etcd had returned, and the query's result is {got}")


run(main)
