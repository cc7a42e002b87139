"""Asks questions.txt of Druid or of Baton. Needs only Python.

    compare.py record URL OVERLORD_URL   loads ../visits.ndjson into a Druid, and writes its answers to answers.jsonl
    compare.py check URL                 fails unless the Baton at URL, with the same rows, gives those answers,
                                         but for the questions that are marked as differing
"""

import json
import math
import pathlib
import sys
import time
import urllib.error
import urllib.request

HERE = pathlib.Path(__file__).parent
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


def questions():
    """A line is SQL, or a request with SQL in it, or a native query less the usual fields."""
    return [line for line in (HERE / "questions.txt").read_text().splitlines() if line and not line.startswith("#")]


def ask(url, question):
    question = question.split(DIFFERS)[0]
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


def load(url, overlord):
    columns = json.loads((HERE.parent / "table.json").read_text())["columns"][1:]
    rows = (HERE.parent / "visits.ndjson").read_text()
    schema = {
        "dataSource": "visits",
        "timestampSpec": {"column": "__time"},
        "dimensionsSpec": {"dimensions": columns},
        "granularitySpec": {"segmentGranularity": "year", "rollup": False},
    }
    source = {"type": "index", "inputSource": {"type": "inline", "data": rows}, "inputFormat": {"type": "json"}}
    post(f"{overlord}/druid/indexer/v1/task", {"type": "index", "spec": {"dataSchema": schema, "ioConfig": source}})
    while ask(url, "SELECT COUNT(*) FROM visits") != [[len(rows.splitlines())]]:
        time.sleep(1)


def main(command, url, overlord=None):
    answers = HERE / "answers.jsonl"
    if command == "record":
        if overlord:
            load(url, overlord)
        answers.write_text("".join(json.dumps(ask(url, it), ensure_ascii=False) + "\n" for it in questions()))
        return
    cases = list(zip(questions(), map(json.loads, answers.read_text().splitlines()), strict=True))
    results = [(question, ours := ask(url, question), theirs, same(ours, theirs)) for question, theirs in cases]
    surprises = [it for it in results if it[3] == (DIFFERS in it[0])]
    for question, ours, theirs, _ in surprises:
        print(f"{question}\n  Baton: {json.dumps(ours)}\n  Druid: {json.dumps(theirs)}")
    print(f"{sum(it[3] for it in results)} of {len(results)} answers are Druid's")
    sys.exit(bool(surprises))


if __name__ == "__main__":
    main(*sys.argv[1:])
