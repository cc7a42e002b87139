"""Does through Superset's own API what a user would do by hand. `run` calls this."""

import json
import os
import time

import requests

SUPERSET = f"http://127.0.0.1:{os.environ['PORT']}"
DATABASE = os.environ.get("DATABASE", "druid://127.0.0.1:8888/druid/v2/sql/")
session = requests.Session()


def call(method, path, **body):
    response = session.request(method, f"{SUPERSET}/api/v1/{path}", json=body or None)
    if not response.ok:
        raise SystemExit(f"{method} {path}: {response.status_code} {response.text}")
    return response.json()


def log_in():
    for _ in range(300):
        try:
            login = call("POST", "security/login", username="admin", password=os.environ["PASSWORD"], provider="db")
            break
        except requests.ConnectionError:
            time.sleep(1)
    else:
        raise SystemExit("Superset did not start")
    session.headers["Authorization"] = f"Bearer {login['access_token']}"
    session.headers["X-CSRFToken"] = call("GET", "security/csrf_token/")["result"]


log_in()
database = call("POST", "database/", database_name="Baton", sqlalchemy_uri=DATABASE)["id"]
dataset = call("POST", "dataset/", database=database, schema="druid", table_name="events")["id"]
dashboard = call("POST", "dashboard/", dashboard_title="Baton", published=True)["id"]

spend = {"expressionType": "SIMPLE", "aggregate": "SUM", "column": {"column_name": "cost_micros"}, "label": "spend"}
recent = "DATEADD(DATETIME('now'), -7, day) : DATEADD(DATETIME('now'), 1, day)"
window = {"expressionType": "SIMPLE", "clause": "WHERE", "subject": "__time", "operator": "TEMPORAL_RANGE", "comparator": recent}
hours = {"columnType": "BASE_AXIS", "expressionType": "SQL", "sqlExpression": "__time", "label": "__time", "timeGrain": "PT1H"}

# For each chart: what Superset's page keeps about it, and the query that the page makes of that.
charts = {
    "Events by hour": (
        {"viz_type": "echarts_timeseries_line", "x_axis": "__time", "time_grain_sqla": "PT1H", "metrics": ["count"]},
        {"columns": [hours], "metrics": ["count"]},
    ),
    "Top advertisers": (
        {"viz_type": "table", "query_mode": "aggregate", "groupby": ["advertiser"], "metrics": [spend], "row_limit": 10},
        {"columns": ["advertiser"], "metrics": [spend], "orderby": [[spend, False]], "row_limit": 10},
    ),
}
for name, (form, query) in charts.items():
    form = json.dumps({**form, "datasource": f"{dataset}__table", "adhoc_filters": [window]})
    source = dict(datasource_id=dataset, datasource_type="table")
    call("POST", "chart/", slice_name=name, viz_type=json.loads(form)["viz_type"], params=form, dashboards=[dashboard], **source)
    query["filters"] = [{"col": "__time", "op": "TEMPORAL_RANGE", "val": recent}]
    (result,) = call("POST", "chart/data", datasource={"id": dataset, "type": "table"}, queries=[query])["result"]
    if not result["data"]:
        raise SystemExit(f"{name} has no rows; is `baton demo` running?")
    print(f"{name}: {result['rowcount']} rows, the first {result['data'][0]}, from\n{result['query']}\n")

print(f"Open {SUPERSET}/superset/dashboard/{dashboard}/ as admin, with the password {os.environ['PASSWORD']}", flush=True)
