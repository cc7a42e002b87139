#!/usr/bin/env python3
"""One spurious 404 from S3 makes a node that has just started exit, saying that its deep storage is a copy.

Promise: docs/guides/catalog.md: "a spurious 404 costs time"; docs/guides/failures.md: any node can be killed and started again without harm.
Cause: `compare_with_coordinators` in cli/src/node/admission.rs has a coordinator write a mark, and takes one failed read of it for proof.
Right: the mark counts as absent only if a listing lacks it too, so the node runs on, as in the control without a 404. Needs baton-testkit.
"""
import http.client, http.server, threading
from _durable import *

marks, faults = [], []


class Store(http.server.BaseHTTPRequestHandler):
    """Stands in front of S3. For each entry of `faults`, one read of a mark gets a 404. Listings are always right."""
    protocol_version, log_message = "HTTP/1.1", lambda *_: None

    def relay(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        reads_mark = self.command in ("GET", "HEAD") and "/probe/mark-" in self.path.split("?")[0]
        if reads_mark and faults:
            code, headers, reply = faults.pop(), [("Content-Length", "0")], b""
        else:
            connection = http.client.HTTPConnection(self.server.target)
            connection.request(self.command, self.path, body, dict(self.headers))
            answer = connection.getresponse()
            code, reply = answer.status, answer.read()
            headers = {"content-length": len(reply), **{key.lower(): value for key, value in answer.getheaders() if key.lower() != "transfer-encoding"}}.items()
        self.send_response_only(code)
        [self.send_header(*header) for header in headers]
        self.end_headers()
        self.wfile.write(reply)
        reads_mark and marks.append(code)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = relay


def survives(cluster, statuses):
    node = cluster.role("server")[0]
    marks.clear(), faults.extend(statuses), cluster.restart(node)
    need(until(lambda: marks and not faults, 60), "the node read no mark")
    return not until(lambda: not cluster.alive(node), 5)


def main():
    cluster = Cluster(*SMALL, "--deep-storage", "s3://baton/c")
    cluster.argv += ["--etcd", serve(cluster, "etcd")["etcd"]]
    env = serve(cluster, "s3", f"{cluster.dir}/s3")["env"]
    relay = http.server.ThreadingHTTPServer(("127.0.0.1", 9000), Store)
    relay.target, relay.handle_error = env["AWS_ENDPOINT_URL"].split("//")[1], lambda *_: None
    threading.Thread(target=relay.serve_forever, daemon=True).start()
    cluster.env.update(env, AWS_ENDPOINT_URL="http://127.0.0.1:9000")
    with cluster:
        need(survives(cluster, []), "a restarted server exits even without a fault")
        promised(survives(cluster, [404]), f"after one 404 the server exited: {open(cluster.log.name).read().splitlines()[-1:]}")


run(main)
