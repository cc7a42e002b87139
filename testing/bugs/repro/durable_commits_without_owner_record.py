#!/usr/bin/env python3
"""While the owner record is gone but its folder is there, the catalog in files still takes commits.

Promise: docs/guides/catalog.md, "If the record is gone, the node writes nothing until it is back"; docs/guides/failures.md, "Nothing is saved."
Cause (inferred from the documents): a commit looks only whether the folder cluster/owners is there, and not whether its record was.
Right: from a few seconds after the record has gone, no file is written and no change is acknowledged. All resumes when it is back.
"""
from _durable import *
from glob import glob


def main():
    with Cluster(*SMALL) as cluster:
        deep = f"{cluster.dir}/c/deep"
        files = lambda: {path[len(deep):] for path in glob(f"{deep}/**", recursive=True) if os.path.isfile(path)}
        delete = lambda: cluster.call("/v1/tables/t/delete", {"where": "n < 50"}, timeout=20)
        cluster.create("t", {"n": "long"})
        cluster.load("t", events(0, 100))
        (record,) = glob(f"{deep}/cluster/owners/*")
        os.rename(record, f"{cluster.dir}/record")
        need(until(lambda: "no longer has" in str(cluster.call("/v1/status")), 60), "the status does not name the missing record")
        time.sleep(5)
        before, (status, reply) = files(), delete()
        promised(status != 200 and files() <= before, f"a deletion got {status} {reply}, and these were written: {sorted(files() - before)}")
        os.rename(f"{cluster.dir}/record", record)
        promised(until(lambda: delete()[0] == 200, 60, 1) and count(cluster) == 50, "changes do not resume when the record is back")


run(main)
