"""Wrongs done on purpose, each to a table of its own, to show that the judge sees them.

The first three are done to the real cluster, behind the record's back. The others are done by a proxy before a broker.
"""

import http.server
import json
import threading

import numpy as np

from . import data, questions, web
from .table import now_ms
from .waiting import wait

TOP = questions.question("top", ["flat"], [questions.COUNT], order=[[1, True]], limit=10)
# No summary has its condition, so all of it is estimated.
ESTIMATE = questions.question("groups", [], [questions.COUNT], where=[["uid", "<", 300_000]], estimate="request", budget=5000)


def an_event(table):
    wait("events are saved", lambda: table.insist(questions.census())["offsets"][0] > 5)
    rows = np.fromfile(table.record.dir / f"{table.name}.rows", data.ROW)
    return rows[(rows["src"] == 0) & ~rows["bad"]][:1]


def loss(table, changer):
    """One saved event is deleted."""
    changer.post("delete", dict(where=f"src = 0 AND seq = {an_event(table)['seq'][0]}"))


def duplicate(table, changer):
    """One saved event is loaded a second time."""
    changer.send_rows(an_event(table))


def mix(table, changer):
    """For a moment a chunk has its old rows and those that are about to replace them."""
    start = now_ms() // table.chunk * table.chunk - 10 * table.chunk
    window, send = [start, start + table.chunk], changer.send_rows
    changer.load(window, 100)

    def in_two_steps(rows, replace, timeout):
        send(rows)
        table.insist(questions.census())
        return send(rows, replace)

    changer.send_rows = in_two_steps
    changer.load(window, 100, replace=True)


def through_proxy(table, q, tamper, status=200, **how):
    class Proxy(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            reply = json.dumps(tamper(request, lambda r: web.call(table.cluster.brokers[0], self.path, r)[1])).encode()
            self.wfile.write(b"HTTP/1.1 %d Planted\r\nContent-Length: %d\r\n\r\n%s" % (status, len(reply), reply))

    with http.server.HTTPServer(("127.0.0.1", 0), Proxy) as proxy:
        threading.Thread(target=proxy.handle_request, daemon=True).start()
        table.ask(q, "127.0.0.1", port=proxy.server_port, **how)


def stale(table, changer):
    """An answer that was right is given again, after a newer one."""
    kept = []
    through_proxy(table, questions.census(), lambda request, forward: kept.append(forward(request)) or kept[0])
    wait("more is saved", lambda: table.insist(questions.census())["version"] > kept[0]["as_of"]["version"])
    through_proxy(table, questions.census(), lambda request, forward: kept[0])


def missed_winner(table, changer):
    """A top-N leaves out its winner. All of its figures are right."""
    through_proxy(table, TOP, lambda request, forward: forward(request | dict(query=request["query"] + " OFFSET 1")))


def silent_gap(table, changer):
    """An answer lacks an interval, and says that it is complete."""
    short = questions.sql(table.name, questions.census(window=[0, int(an_event(table)["__time"][0])]))
    through_proxy(table, questions.census(), lambda request, forward: forward(request | dict(query=short)))


def estimate_through_proxy(table, tamper):
    through_proxy(table, ESTIMATE, lambda request, forward: tamper(forward(request)))


def sampled_twice(table, changer):
    """An estimate counts one of its sample's rows twice. It is still well within its bounds."""
    def tamper(reply):
        reply["rows"][0][0] += 2 ** reply["estimate"]["samples"][0]["level"]
        return reply

    estimate_through_proxy(table, tamper)


def narrow_bounds(table, changer):
    """An estimate is right, but its bounds are half as wide as they must be."""
    estimate_through_proxy(table, lambda reply: reply | dict(bounds=[[[(end + reply["rows"][0][0]) // 2 for end in reply["bounds"][0][0]]]]))


def unasked_estimate(table, changer):
    """A query that only sets a budget gets an estimate."""
    through_proxy(table, ESTIMATE | dict(estimate=None), lambda request, forward: forward(request | dict(estimate=True)))


def nothing(table, changer):
    """The control."""
    through_proxy(table, TOP, lambda request, forward: forward(request))
    estimate_through_proxy(table, lambda reply: reply)


# Each plant, and the promise that the judge must find broken.
PLANTS = {loss: "no-loss", duplicate: "no-duplicate", mix: "one-version", stale: "never-backwards",
          missed_winner: "exact", silent_gap: "no-loss", sampled_twice: "estimate", narrow_bounds: "bounded",
          unasked_estimate: "exact-unless-asked", nothing: None}
