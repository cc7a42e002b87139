#!/usr/bin/env python3
"""While deep storage takes over 5 s for each listing, no file is deleted, erased rows included, and the status names no problem.

Promise: docs/concepts/deep-storage.md: "A file that is no longer in use is deleted after `--garbage-grace`". docs/guides/erasure.md
counts on that. docs/guides/failures.md: the status says "cannot delete ... Deep storage only grows". Here all else works as usual.

Cause, as seen from outside: before it deletes, the leader lists who owns the storage, and gives that up after about 5 s. It only logs
"cannot trim the catalog", with "it does not answer". The drills met this with a busy S3 server.

Right: the files are deleted, since the store does answer. For as long as they cannot be, the status says so.
"""
import glob, socket, threading
from _durable import *
from _known import start_etcd

LISTING_SECONDS = 6


def relay(source, sink, is_slow):
    with source, sink:
        try:
            while data := source.recv(1 << 16):
                if is_slow.is_set() and data.startswith(b"GET ") and b"list-type" in data.split(b"\r\n")[0]:
                    time.sleep(LISTING_SECONDS)
                sink.sendall(data)
        except OSError:
            pass


def proxy(listener, is_slow):
    while client := listener.accept()[0]:
        store = socket.create_connection(("127.0.0.1", 9001))
        for ends in (client, store), (store, client):
            threading.Thread(target=relay, args=(*ends, is_slow), daemon=True).start()


def main():
    c, is_slow = Cluster(*SMALL, "--garbage-grace", "5s", "--deep-storage", "s3://baton/deep", "--etcd", "127.0.0.1:2379"), threading.Event()
    start_etcd(c.spawn, f"{c.dir}/etcd")
    c.env.update({name: value.replace(":9001", ":9000") for name, value in serve(c, "s3", f"{c.dir}/s3", "--listen", "127.0.0.1:9001")["env"].items()})
    threading.Thread(target=proxy, args=(socket.create_server(("127.0.0.1", 9000)), is_slow), daemon=True).start()
    with c:
        c.create("t", {"n": "long"}), c.load("t", events(0, 10))
        files = need(glob.glob(f"{c.dir}/s3/baton/deep/segments/*"), "the load wrote no file")
        is_slow.set(), c.cli("table", "drop", "t", "--yes")
        is_named = lambda: (reply := c.call("/v1/status"))[0] == 200 and (reply[1]["problems"] or any(node["problem"] for node in reply[1]["nodes"]))
        promised(until(lambda: not any(map(os.path.exists, files)) or is_named(), 50, 0.5), "ten graces after the drop, the table's file is there, and the status names no problem")


run(main)
