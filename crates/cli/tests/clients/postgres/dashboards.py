"""The buckets and windows that dashboards write give the right answers, and are served by summaries and by the cache.

`PG` is the address of an empty cluster, and `BATON` is the program that loads it. Grafana and Metabase are not run: these are
the forms that their PostgreSQL drivers generate.
"""

import collections
import json
import os
import pathlib
import subprocess
import tempfile
import time
import unittest
from datetime import datetime, timedelta, timezone
from zoneinfo import ZoneInfo

import psycopg

HOUR, DAY = timedelta(hours=1), timedelta(days=1)
START = datetime(2024, 3, 23, tzinfo=timezone.utc)
# An event every five seconds, around the day on which Berlin changed to summer time.
TIMES = [START + timedelta(seconds=second) for second in range(0, 12 * 86400, 5)]
FROM, TO = START + DAY, START + 11 * DAY
ZONES = ("UTC", "Europe/Berlin")
DEADLINE_S = 120


def seconds_floor(length):
    return lambda at: at.timestamp() // length * length


def hour(at):
    return at.replace(minute=0, second=0)


def day(at):
    return hour(at).replace(hour=0)


def week_from_sunday(at):
    return day(at) - at.isoweekday() % 7 * DAY


# Each key, and its value for a time in the session's zone.
BUCKETS = {
    # Grafana's $__timeGroup, also for 30 days and for TimescaleDB, and $__unixEpochGroup.
    "floor(extract(epoch from __time)/3600)*3600": seconds_floor(3600),
    "floor(extract(epoch from __time)/2.592e+06)*2.592e+06": seconds_floor(2_592_000),
    "time_bucket('3600.000s',__time)": hour,
    "floor((TIMESTAMP_TO_MILLIS(__time)/1000)/300)*300": seconds_floor(300),
    # Superset's time grains.
    "DATE_TRUNC('day', __time)": day,
    "DATE_TRUNC('hour', __time) + INTERVAL '15 minutes' * FLOOR(EXTRACT(MINUTE FROM __time) / 15)": (
        lambda at: at.replace(minute=at.minute // 15 * 15, second=0)
    ),
    # Metabase's day, week and hour of the day.
    'CAST(CAST("druid"."clicks"."__time" AS date) AS timestamptz)': day,
    """(DATE_TRUNC('week', ("druid"."clicks"."__time" + INTERVAL '1 day')) + INTERVAL '-1 day')""": week_from_sunday,
    'CAST(extract(hour from "druid"."clicks"."__time") AS integer)': lambda at: at.hour,
    # What people write by hand.
    "date_bin('1 hour', __time, TIMESTAMPTZ '2001-01-01 00:00:00+00')": hour,
    "to_timestamp(floor(extract(epoch from __time) / 3600) * 3600)": hour,
    "TIMESTAMP 'epoch' + floor(extract(epoch from __time) / 3600) * 3600 * INTERVAL '1 second'": hour,
    "floor(extract(epoch from __time) * 1000 / 3600000) * 3600": seconds_floor(3600),
    "date(__time)": datetime.date,
}


def windows(zone):
    """Conditions that all select the times from `FROM` up to `TO`."""
    first, end, last = FROM.astimezone(zone), TO.astimezone(zone), TO - timedelta(milliseconds=1)
    template = "'YYYY-MM-DD HH24:MI:SS.US'"
    return [
        # Grafana's $__timeFilter and $__unixEpochFilter, and its variables $__from and $__to.
        f"__time BETWEEN '{FROM:%FT%T}Z' AND '{last:%FT%T}.999Z'",
        f"extract(epoch from __time) >= {FROM.timestamp():.0f} AND extract(epoch from __time) <= {last.timestamp()}",
        f"extract(epoch from __time) * 1000 BETWEEN {FROM.timestamp() * 1000:.0f} AND {last.timestamp() * 1000:.0f}",
        f"extract(epoch from __time) >= {FROM.timestamp():.0f} AND extract(epoch from __time) < {TO.timestamp():.0f}",
        # Superset's.
        f"__time >= TO_TIMESTAMP('{first:%F %T.%f}', {template}) AND __time < TO_TIMESTAMP('{end:%F %T.%f}', {template})",
        # Metabase's.
        f"__time >= timestamp with time zone '{FROM:%F %T}.000Z' AND __time < timestamp with time zone '{end.isoformat(' ')}'",
    ]


def setUpModule():
    columns = [{"name": "__time", "type": "timestamp"}, {"name": "device", "type": "string"}]
    table = {"name": "clicks", "columns": columns, "summaries": [{"by": ["device"], "aggregates": ["COUNT(*)"]}]}
    with tempfile.TemporaryDirectory() as folder:
        pathlib.Path(folder, "table.json").write_text(json.dumps(table))
        rows = (json.dumps({"__time": at.isoformat(), "device": "phone"}) for at in TIMES)
        pathlib.Path(folder, "clicks.ndjson").write_text("\n".join(rows))
        for command in ("table create table.json", "load clicks clicks.ndjson"):
            subprocess.run([os.environ["BATON"], *command.split()], cwd=folder, check=True)


class Dashboards(unittest.TestCase):
    def await_plan(self, connection, sql, wanted):
        """Summaries are built in the background, and each new one may displace a cached result."""
        deadline = time.monotonic() + DEADLINE_S
        while wanted not in (plan := "\n".join(line for (line,) in connection.execute(sql))):
            self.assertLess(time.monotonic(), deadline, f"{sql}\n{plan}")
            time.sleep(0.1)

    def check(self, zone, key, window, expected):
        sql = f'SELECT {key} AS "time", device, count(*) FROM "druid"."clicks" WHERE {window} GROUP BY 1, 2 ORDER BY 1'
        with psycopg.connect(os.environ["PG"], options=f"-c TimeZone={zone}") as connection:
            # Without ANALYZE, the plan ignores the cache.
            self.await_plan(connection, f"EXPLAIN {sql}", "raw: 0 files")
            answer = [(bucket, count) for bucket, _, count in connection.execute(sql)]
            self.assertEqual(answer, expected, f"{sql} in {zone}")
            self.await_plan(connection, f"EXPLAIN ANALYZE {sql}", "cache: the whole result")

    def test_buckets_and_windows(self):
        for zone in map(ZoneInfo, ZONES):
            times = [at.astimezone(zone) for at in TIMES if FROM <= at < TO]

            def counts(bucket):
                return sorted(collections.Counter(map(bucket, times)).items())

            for key, bucket in BUCKETS.items():
                self.check(zone, key, windows(zone)[0], counts(bucket))
            for window in windows(zone):
                self.check(zone, "DATE_TRUNC('hour', __time)", window, counts(hour))

    def test_a_window_that_ends_on_a_whole_second(self):
        """Grafana's $__unixEpochFilter includes its last second's first instant, and no more of that second."""
        for last in (TO - timedelta(seconds=1), TO - timedelta(seconds=5), TO):
            window = f"extract(epoch from __time) >= {FROM.timestamp():.0f} AND extract(epoch from __time) <= {last.timestamp():.0f}"
            sql = f"SELECT DATE_TRUNC('hour', __time), count(*) FROM clicks WHERE {window} GROUP BY 1 ORDER BY 1"
            expected = sorted(collections.Counter(hour(at) for at in TIMES if FROM <= at <= last).items())
            with psycopg.connect(os.environ["PG"]) as connection:
                self.assertEqual(connection.execute(sql).fetchall(), expected, sql)
                self.await_plan(connection, f"EXPLAIN ANALYZE {sql}", "cache: the whole result")


unittest.main()
