"""What was sent and what came back: `history.jsonl`, and each table's rows in `TABLE.rows`. The judge reads nothing else."""

import json
import threading
import time


class Record:
    def __init__(self, directory):
        self.dir, self.lock, self.began = directory, threading.Lock(), time.monotonic()
        self.file = open(directory / "history.jsonl", "w")

    def now(self):
        return time.monotonic() - self.began

    def add(self, kind, start=None, **fields):
        """`start` is taken before a request is sent, and `end` after its reply has come."""
        end = self.now()
        entry = dict(kind=kind, start=end if start is None else start, end=end, wall=time.time(), **fields)
        with self.lock:
            print(json.dumps(entry), file=self.file, flush=True)
        return entry

    def broken(self, promise, what, **fields):
        """Records a broken promise that is evident at once, without the judge's model."""
        print(f"[{self.now():.0f} s] BROKEN {promise}: {what}"[:1000], flush=True)
        self.add("broken", promise=promise, what=what, **fields)

    def rows(self, table, rows):
        with self.lock, open(self.dir / f"{table}.rows", "ab") as file:
            file.write(rows.tobytes())


def read(directory):
    with open(directory / "history.jsonl") as file:
        return [json.loads(line) for line in file]
