"""mangle.py URL SECONDS: sends the native questions with parts swapped for others. None may get a status of 500."""

import json
import random
import sys
import time

from compare import DIFFERS, NATIVE, post, questions

EXTREMES = [None, [], {}, "", "'", '"', "\\", "é", 0, -1, 2**63, 1e308, True, "none", "PT0S", "P9999999Y", "0001/9999"]


def places(node):
    """Every container in `node`, with each of its keys."""
    keys = node if isinstance(node, dict) else range(len(node)) if isinstance(node, list) else []
    for key in keys:
        yield node, key
        yield from places(node[key])


url, end = sys.argv[1], time.monotonic() + float(sys.argv[2])
native = [it.split(DIFFERS)[0] for it in questions("questions.txt") if "queryType" in it]
queries = [json.dumps({**NATIVE, **json.loads(it)}) for it in native]
parts = [json.dumps(node[key]) for query in queries for node, key in places(json.loads(query))]
count = 0
while time.monotonic() < end:
    random.seed(count := count + 1)
    query = json.loads(random.choice(queries))
    for _ in range(random.randint(1, 2)):
        node, key = random.choice(list(places(query)))
        node[key] = json.loads(random.choice(parts if random.random() < 0.5 else list(map(json.dumps, EXTREMES))))
    answer = post(f"{url}/druid/v2", query)
    if isinstance(answer, dict) and answer["status"] == 500:
        sys.exit(f"{json.dumps(query)}\n{answer}")
print(f"{count} queries")
