"""Asks the files of questions of Druid or of Baton. Needs only Python.

    compare.py record URL OVERLORD_URL   loads the tables into a Druid, and writes down its answers
    compare.py check URL                 fails unless the Baton at URL, with the same rows, gives those answers,
                                         but for the questions that are marked as differing
"""

import json
import math
import pathlib
import re
import sys
import time
import urllib.error
import urllib.request

HERE = pathlib.Path(__file__).parent
# Each table's definition and rows.
TABLES = {"../table.json": "../visits.ndjson", "edges.json": "edges.ndjson", "arrays.json": "arrays.ndjson"}
# Each file of questions, and the file of Druid's answers to them.
ANSWERS = {"questions.txt": "answers.jsonl", "reference.txt": "reference.jsonl", "arrays.txt": "arrays.jsonl"}
NATIVE = {"dataSource": "visits", "intervals": ["2024-03-01/2024-04-01"], "granularity": "all"}
DIFFERS = "  # Differs: "
EXACT = {"useApproximateCountDistinct": False, "useApproximateTopN": False}


def post(url, body):
    request = urllib.request.Request(url, json.dumps(body).encode(), {"Content-Type": "application/json"})
    try:
        with urllib.request.urlopen(request) as response:
            return json.load(response)
    except urllib.error.HTTPError as error:
        return {"status": error.code, "message": json.load(error).get("errorMessage")}
    except json.JSONDecodeError:
        return {"status": 500, "message": "the reply broke off"}


def questions(file):
    """A line is SQL, a request with SQL in it, a native query less the usual fields, or an expression."""
    return [line for line in (HERE / file).read_text().splitlines() if line and not line.startswith("#")]


def ask(url, question):
    question = question.split(DIFFERS)[0]
    if not re.match(r"\{|(SELECT|WITH|VALUES|SET) ", question):
        table = "arrays" if re.search(r"\b(tags|sizes|prices|ext)\b", question) else "edges"
        question = f"SELECT {question} FROM {table} ORDER BY __time"
    body = json.loads(question) if question.startswith("{") else {"query": question}
    if "queryType" not in body:
        body = {"resultFormat": "array", **body, "context": {**EXACT, **body.get("context", {})}}
        answer = post(f"{url}/druid/v2/sql", body)
    else:
        body = {key: value for key, value in {**NATIVE, **body}.items() if value is not None}
        answer = comparable(body, post(f"{url}/druid/v2", body))
    return answer


def comparable(query, answer):
    """Leaves out what depends on how Druid happens to have cut the table into segments."""
    kind = query["queryType"]
    if isinstance(answer, dict):
        return answer
    if kind == "scan":
        return [[batch["columns"], event] for batch in answer for event in batch["events"]]
    if kind == "segmentMetadata":
        fields = ["type", "hasMultipleValues", "minValue", "maxValue"]
        columns = lambda it: {name: [about[field] for field in fields] for name, about in it["columns"].items()}
        return [[it["numRows"], columns(it)] for it in answer]
    if kind in ("timeseries", "topN", "search") and query["granularity"] == "all":
        return [it["result"] for it in answer]
    return answer


def same(ours, theirs):
    if isinstance(ours, dict) and isinstance(theirs, dict):
        if "status" in theirs:
            return ours.get("status") == theirs["status"]
        return ours.keys() == theirs.keys() and all(same(ours[key], theirs[key]) for key in ours)
    if isinstance(ours, list) and isinstance(theirs, list):
        return len(ours) == len(theirs) and all(map(same, ours, theirs))
    if isinstance(ours, (int, float)) and isinstance(theirs, (int, float)):
        return math.isclose(ours, theirs, rel_tol=1e-6)
    return ours == theirs


def dimension(name, type):
    if type.endswith("[]"):
        return {"name": name, "type": "auto", "castToType": f"ARRAY<{type[:-2].upper()}>"}
    return {"name": name, "type": type}


def load(url, overlord, table_file, rows_file):
    table, rows = json.loads((HERE / table_file).read_text()), (HERE / rows_file).read_text()
    schema = {
        "dataSource": table["name"],
        "timestampSpec": {"column": "__time"},
        "dimensionsSpec": {"dimensions": [dimension(**column) for column in table["columns"][1:]]},
        "granularitySpec": {"segmentGranularity": "year", "rollup": False},
    }
    source = {"type": "index", "inputSource": {"type": "inline", "data": rows}, "inputFormat": {"type": "json"}}
    post(f"{overlord}/druid/indexer/v1/task", {"type": "index", "spec": {"dataSchema": schema, "ioConfig": source}})
    while ask(url, f"SELECT COUNT(*) FROM {table['name']}") != [[len(rows.splitlines())]]:
        time.sleep(1)


def record(url, overlord=None):
    for files in TABLES.items() if overlord else []:
        load(url, overlord, *files)
    for file, answers in ANSWERS.items():
        lines = [json.dumps(ask(url, question), ensure_ascii=False) + "\n" for question in questions(file)]
        (HERE / answers).write_text("".join(lines))


def check(url):
    surprises = 0
    for file, answers in ANSWERS.items():
        counts = {"the same": 0, "refused": 0, "different": 0}
        for question, line in zip(questions(file), (HERE / answers).read_text().splitlines(), strict=True):
            ours, theirs = ask(url, question), json.loads(line)
            is_same = same(ours, theirs)
            counts["the same" if is_same else "refused" if isinstance(ours, dict) else "different"] += 1
            if is_same == (DIFFERS in question):
                surprises += 1
                print(f"{question}\n  Baton: {json.dumps(ours)}\n  Druid: {json.dumps(theirs)}")
        print(f"{file}: {counts}")
    sys.exit(surprises > 0)


if __name__ == "__main__":
    {"record": record, "check": check}[sys.argv[1]](*sys.argv[2:])
