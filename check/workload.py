"""What the clients share: the table, and where in time its rows go."""

import random
import threading
import traceback

from record import wall_ms

TABLE = "events"
KEYS = list("abcde")
USERS = 40
SECOND, MINUTE, HOUR, DAY = 1000, 60_000, 3_600_000, 86_400_000
# A row is known by `src` (its partition or load) and `seq`. `w` is random, so a sum of it tells sets of rows apart.
COLUMNS = {"__time": "timestamp", "src": "string", "seq": "long", "k": "string", "u": "long", "w": "long"}


class Workload:
    def __init__(self, cluster, record, options):
        self.cluster, self.record, self.seed, self.pace = cluster, record, options.seed, options.pace
        self.stopping, self.threads = threading.Event(), []
        self.began = wall_ms() // MINUTE * MINUTE
        # Very late events and loads go to these minutes, which share hours, days and months.
        self.old_minutes = [
            self.began - days * DAY - hours * HOUR - minutes * MINUTE
            for days in (0, 1, 40) for hours in (1, 2) for minutes in (0, 1, 2, 7)
        ]  # fmt: skip
        self.focus = (self.began, self.began + MINUTE)  # Being changed: events and queries crowd here.
        self.changing = threading.Event()  # Set as a change is sent.
        self.last_doubt = -1  # When a request last got no clear reply, so that it may yet take effect.
        self.added_columns = []  # Those whose addition was acknowledged.

    def random(self, purpose):
        return random.Random(f"{self.seed} {purpose}")

    def spawn(self, work, *arguments):
        def guarded():
            try:
                work(*arguments)
            except Exception:
                self.record.add("problem", self.record.now(), check="checker", text=traceback.format_exc())

        self.threads.append(threading.Thread(target=guarded, daemon=True))
        self.threads[-1].start()

    def row(self, rng, time, src, seq):
        row = dict(zip(COLUMNS, (time, src, seq, rng.choice(KEYS), rng.randrange(USERS), rng.getrandbits(40))))
        return row | {column: rng.randrange(1000) for column in self.added_columns[-1:]}

    def event_time(self, rng):
        draw = rng.random()
        if draw < 0.72:
            return wall_ms()
        if draw < 0.80:
            return wall_ms() - rng.randrange(MINUTE)
        if draw < 0.82:
            return wall_ms() + rng.randrange(MINUTE)
        if draw < 0.90:
            return rng.randrange(*self.focus)
        if draw < 0.92:
            return rng.choice(self.focus) - rng.randrange(2)  # Just inside and outside of its edges.
        return rng.choice(self.old_minutes) + rng.randrange(MINUTE)
