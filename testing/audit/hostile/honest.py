"""Honest queries on the table `big`, with their right rows. Its rows are `events.base_event` of 0 to `ROWS`, and never change."""

import json
import subprocess

from .. import web
from ..data import HOUR
from ..table import now_ms
from ..waiting import wait
from .events import COUNTRIES, base_event, table_file

ROWS = 200_000


def load_big(cluster, table="big", **options):
    wait("the table is made", lambda: web.call(cluster.brokers[0], "/v1/tables", table_file(table, {}, **options))[0] in (200, 201, 409))
    start, file = now_ms() - HOUR, cluster.dir / "disks/big.ndjson"
    with open(file, "w") as lines:
        for n in range(ROWS):
            print(json.dumps(base_event(n, start + n * 10) | dict(txt="a" * (n % 100) + str(n))), file=lines)
    subprocess.run([cluster.options.baton, "load", table, file, "--url", f"http://{cluster.brokers[0]}:{web.HTTP}"],
                   check=True, capture_output=True, env=cluster.env)
    file.unlink()


def by_country(below):
    return [[country, len(range(i, below, 3))] for i, country in enumerate(COUNTRIES)]


def ordinary(rng):
    """A small query that needs the broker's own operators, which hostile queries compete for."""
    m = rng.randrange(10, 1000)
    return rng.choice([
        (f"SELECT country, COUNT(*) FROM big WHERE n < {m} GROUP BY 1 HAVING COUNT(*) > 1 ORDER BY 1", by_country(m)),
        (f"SELECT UPPER(LOWER(country)), COUNT(*) FROM big WHERE n < {m} GROUP BY 1 ORDER BY 1", by_country(m)),
        (f"SELECT MAX(s) FROM (SELECT SUM(n) OVER (ORDER BY n) AS s FROM big WHERE n < {m}) AS w", [[sum(range(m))]]),
        (f"SELECT COUNT(*) FROM (SELECT n FROM big WHERE n < {m}) a JOIN (SELECT k FROM big WHERE n < 2000) b ON a.n = b.k", [[2 * m]]),
        (f"SELECT (SELECT {m}) + 1", [[m + 1]]),
        ("SELECT COUNT(*) FROM INFORMATION_SCHEMA.TABLES WHERE TABLE_NAME = 'big'", [[1]]),
        ("SELECT COUNT(*) > 0 FROM sys.nodes", [[True]])])


def fitting(rng):
    """A mild relative of the hostile queries. It needs a few megabytes and a second or so, and so must be answered."""
    m, few = rng.randrange(ROWS // 2, ROWS), rng.randrange(10, 100)
    sketches = " + ".join(f"SIGNUM(APPROX_COUNT_DISTINCT(n + {i}))" for i in range(few))
    return rng.choice([
        (f"SELECT COUNT(*) FROM big WHERE country IN (SELECT country FROM big WHERE n < {m})", [[ROWS]]),
        (f"SELECT COUNT(*) FROM big WHERE k NOT IN (SELECT k FROM big WHERE k >= {few})", [[few * ROWS // 1000]]),
        (f"SELECT COUNT(*) FROM big a WHERE EXISTS (SELECT 1 FROM big b WHERE b.k = a.k AND b.k < {few})", [[few * ROWS // 1000]]),
        (f"SELECT COUNT(*) FROM big a JOIN big b ON a.n = b.n WHERE a.n < {m}", [[m]]),
        (f"SELECT SUM(r) FROM (SELECT ROW_NUMBER() OVER (ORDER BY n) AS r FROM big WHERE n < {m}) AS w", [[m * (m + 1) // 2]]),
        (f"SELECT id, SUM(n) FROM big WHERE n < {m} GROUP BY 1 ORDER BY 2 DESC LIMIT 3", [[base_event(n, 0)["id"], n] for n in (m - 1, m - 2, m - 3)]),
        (f"SELECT COUNT(DISTINCT id) FROM big WHERE n < {m}", [[m]]),
        (f"SELECT MEDIAN(n) FROM big WHERE n <= {m // 2 * 2}", [[m // 2]]),
        (f"SELECT {sketches} FROM big WHERE n < 10000", [[few]]),
        (f"SELECT SUM(LENGTH(REPEAT(id, 1000))) FROM big WHERE n < {few}", [[32_000 * few]]),
        (f"SELECT LENGTH(REGEXP_REPLACE(REPEAT('ab', {m}), 'a', ''))", [[m]]),
        (f"SELECT LENGTH(STRING_AGG(id, ',')) FROM big WHERE n < {few * 100}", [[33 * few * 100 - 1]]),
        (f"SELECT COUNT(*) FROM big WHERE REGEXP_LIKE(txt, '^a{{{few}}}[0-9]+$')", [[ROWS // 100]]),
        (f"SELECT COUNT(*) FROM big WHERE n IN ({', '.join(map(str, range(0, few * 300, 3)))})", [[few * 100]])])
