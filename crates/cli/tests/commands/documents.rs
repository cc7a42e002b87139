//! The documents that describe the server, held against it.

use crate::*;
use std::collections::BTreeSet;

fn document(name: &str) -> String {
    std::fs::read_to_string(format!("{}/../../docs/{name}", env!("CARGO_MANIFEST_DIR"))).unwrap()
}

#[test]
fn the_reference_of_settings_is_current() {
    let made = run(Command::new(BATON), &["settings"], "").unwrap();
    assert!(made == document("reference/settings.md"), "run `baton settings > docs/reference/settings.md`");
    assert!(run(Command::new(BATON), &["completions", "bash"], "").unwrap().contains("--seal-rows"));
}

#[test]
fn every_alert_and_every_chart_is_on_a_metric_that_the_code_has() {
    let rules: Value = serde_norway::from_str(&document("guides/alerts.yaml")).unwrap();
    let cluster = cluster(&[]);
    let scrape = |node: &Value| cluster.get(&format!("{}/metrics", node["url"].as_str().unwrap())).1.to_string();
    run(cluster.command(), &["produce", "t"], &events(0..1)).unwrap();
    wait_for_count(|| cluster.command(), 1);
    let scraped: String = cluster.nodes().iter().map(scrape).collect();
    let dashboard: Value = serde_json::from_str(&document("guides/dashboard.json")).unwrap();
    let charts = dashboard["panels"].as_array().unwrap().iter().filter_map(|panel| panel["targets"].as_array());
    for rule in rules["groups"][0]["rules"].as_array().unwrap().iter().chain(charts.flatten()) {
        let words = rule["expr"].as_str().unwrap().split(|c: char| !c.is_alphanumeric() && c != '_');
        for metric in words.filter(|word| word.starts_with("baton_")) {
            assert!(scraped.contains(&format!("TYPE {} ", metric.trim_end_matches("_bucket"))), "no node has {metric}");
        }
    }
}

/// The part of JSON Schema that the description uses. An object must have no other properties than those listed.
fn conforms(all: &Value, schema: &Value, value: &Value) -> bool {
    if let Some(reference) = schema["$ref"].as_str() {
        return conforms(all, all.pointer(&reference[1..]).expect(reference), value);
    }
    let (kind, inside) = match value {
        Value::Null => ("null", true),
        Value::Bool(_) => ("boolean", true),
        Value::Number(number) => (if number.is_f64() { "number" } else { "integer" }, true),
        Value::String(_) => ("string", true),
        Value::Array(items) => ("array", items.iter().all(|item| conforms(all, &schema["items"], item))),
        Value::Object(fields) => {
            let known = |(name, field): (&String, &Value)| {
                let described = schema["properties"].get(name).or(schema.get("additionalProperties"));
                described.is_some_and(|schema| conforms(all, schema, field))
            };
            let mut required = schema["required"].as_array().into_iter().flatten();
            ("object", fields.iter().all(known) && required.all(|name| fields.contains_key(name.as_str().unwrap())))
        }
    };
    let among = |allowed: &Value, it: &Value| {
        allowed.as_array().map_or(allowed.is_null() || allowed == it, |all| all.contains(it))
    };
    inside && among(&schema["type"], &kind.into()) && among(&schema["enum"], value)
}

#[test]
fn the_openapi_description_has_every_route_and_what_it_takes_and_gives() {
    let api: Value = serde_norway::from_str(&document("reference/openapi.yaml")).unwrap();
    let dir = tempfile::tempdir().unwrap();
    let (token, path) = ("x".repeat(32), dir.path().join("token"));
    std::fs::write(&path, &token).unwrap();
    let cluster = Cluster::start(BATON, &["--admin-token-file", path.to_str().unwrap()]);

    let admin = format!("Bearer {token}");
    let (mut served, mut described) = (BTreeSet::new(), BTreeSet::new());
    for path in baton_api::http::paths().into_iter().filter(|path| path.starts_with("/v1/")) {
        let serves = |method: &&str| {
            cluster.request(&method.to_uppercase(), &path.replace(['{', '}'], ""), &[("Authorization", &admin)], b"").0
                != 405
        };
        served.extend(
            ["get", "post", "put", "delete"].into_iter().filter(serves).map(|method| format!("{method} {path}")),
        );
    }
    for (path, item) in api["paths"].as_object().unwrap() {
        described.extend(
            item.as_object().unwrap().keys().filter(|key| *key != "parameters").map(|it| format!("{it} {path}")),
        );
    }
    assert_eq!(served, described);

    let mut call = |route: &str, rest: &str, body: Value, status: u16| {
        described.remove(route);
        let (method, path) = route.split_once(' ').unwrap();
        let (load, query) = if rest.starts_with('?') { ("", rest) } else { (rest, "") };
        let names = [
            ("{table}", "t"),
            ("{user}", "u"),
            ("{node}", "server-0"),
            ("{id}", if load.is_empty() { "1" } else { load }),
            ("{load}", load),
        ];
        let target = names.iter().fold(path.to_owned(), |path, (name, value)| path.replace(name, value)) + query;
        let sent =
            body.as_str().map_or_else(|| if body.is_null() { String::new() } else { body.to_string() }, Into::into);
        let reply = cluster.request(
            &method.to_uppercase(),
            &target,
            &[("Authorization", &format!("Bearer {token}"))],
            sent.as_bytes(),
        );
        assert_eq!(reply.0, status, "{route}: {reply:?}");
        let (operation, reply) = (&api["paths"][path][method], serde_json::from_str(&reply.1).unwrap());
        let response = &operation["responses"][if status < 300 { status.to_string() } else { "default".into() }];
        for (mut about, value) in [(&operation["requestBody"], &body), (response, &reply)] {
            about = about["$ref"].as_str().map_or(about, |reference| api.pointer(&reference[1..]).unwrap());
            let schema = &about["content"]["application/json"]["schema"];
            assert!(conforms(&api, schema, value), "{route}: {value} is not {schema}");
        }
        reply
    };
    let (none, replace) = (|| Value::Null, json!({"replace": "0/1000"}));
    call("post /v1/tables", "", table("t"), 200);
    baton(
        &cluster,
        &["load", "t", &file(&cluster, "a.ndjson", events(0..2_000)), "--token-file", path.to_str().unwrap()],
    );
    call("put /v1/tables/{table}", "", table("t"), 200);
    call("post /v1/tables/{table}/events", "?partition=0", events(0..3).into(), 200);
    call(
        "post /v1/sql",
        "",
        json!({"query": "SELECT COUNT(*), MAX(x), ? FROM t", "parameters": ["a"], "cache": false}),
        200,
    );
    let top = "SELECT s, SUM(n), APPROX_COUNT_DISTINCT(n) FROM t GROUP BY 1 ORDER BY 2 DESC LIMIT 2";
    assert_eq!(
        call("post /v1/sql", "", json!({"query": top, "estimate": true, "estimate_rows": 500}), 200)["exact"],
        false
    );
    call("delete /v1/queries/{id}", "", none(), 404);
    call("post /v1/export", "", json!({"query": "SELECT 1", "time_zone": "nowhere"}), 400);
    let started = call("post /v1/queries", "", json!({"query": "SELECT COUNT(*) FROM t"}), 202);
    let id = started["id"].as_str().unwrap();
    wait_for("the query", || (call("get /v1/queries/{id}", id, none(), 200)["state"] == "done").then_some(()));
    call("get /v1/queries/{id}/result", id, none(), 200);
    let loads = [json!({}), replace].map(|body| call("post /v1/tables/{table}/loads", "", body, 200)["load"].take());
    let [plain, replacing] = loads.each_ref().map(|load| load.as_str().unwrap());
    call("post /v1/tables/{table}/loads/{load}/files", plain, "no segment".into(), 400);
    let objects = json!({"objects": [{"name": "s3://a/b", "etag": "1"}]});
    call("post /v1/tables/{table}/loads/look-up", "", objects.clone(), 200);
    call("post /v1/tables/{table}/loads/{load}/folders", plain, json!({"folders": ["s3://a/"], "objects": [1]}), 200);
    call("post /v1/tables/{table}/loads/{load}/objects", plain, objects, 200);
    assert_eq!(call("post /v1/tables/{table}/loads/{load}/watch", plain, json!({}), 200)["state"], "idle");
    let empty = call("post /v1/tables/{table}/loads", "", json!({}), 200)["load"].take();
    let (empty, no_parts) = (empty.as_str().unwrap(), json!({"command": "a", "access": {}, "parts": []}));
    call("post /v1/tables/{table}/loads/{load}/run", empty, no_parts, 200);
    call("get /v1/tables/{table}/loads", "", none(), 200);
    wait_for("the load", || {
        (call("post /v1/tables/{table}/loads/{load}/watch", empty, json!({}), 200)["state"] == "finished").then_some(())
    });
    call("delete /v1/tables/{table}/loads/{load}", plain, none(), 200);
    let replaced = call("post /v1/tables/{table}/loads/{load}/finish", replacing, json!({"files": 0}), 200);
    call("post /v1/users", "", json!({"name": "u"}), 200);
    call("post /v1/users/{user}/token", "", none(), 200);
    call("post /v1/users/{user}/grants", "", json!({"table": "t", "rights": ["read"], "where": "n > 0"}), 200);
    call("post /v1/users/{user}/limits", "", json!({"queries": 4, "cores": 0.5}), 200);
    let keys = json!({"keys": [{"kty": "OKP", "crv": "Ed25519", "x": "WGZmZmZmZmZmZmZmZmZmZmZmZmZmZmZmZmZmZmZmZmY"}]});
    call("post /v1/users/{user}/trust", "", json!({"issuer": "i", "audience": "a", "jwks": keys}), 200);
    for path in ["status", "users", "tables", "tables/{table}", "tables/{table}/offsets", "tables/{table}/advice"] {
        call(&format!("get /v1/{path}"), "", none(), 200);
    }
    call("get /v1/tables/{table}/timeline", "?interval=0/2027-01-01&page=0", none(), 200);
    call("post /v1/sample", "", json!({"kafka": "", "topic": "t"}), 400);
    let sampled_file = json!({"name": "a.csv", "base64": "YXQsbgoyMDI3LTAxLTA0LDEK"}); // at,n 2027-01-04,1
    call("post /v1/infer", "", json!({"file": sampled_file, "hints": {"time_column": "at"}}), 200);
    call("post /v1/tables/{table}/skip", "", json!({"partition": 0}), 409);
    call("post /v1/tables/{table}/set-clock", "", json!({"now": "2020-01-01T00:00:00Z"}), 200);
    call("post /v1/tables/{table}/hold", "", json!({"offsets": null}), 200);
    call("post /v1/tables/{table}/give-up", "", json!({"partition": 0}), 409);
    call("post /v1/tables/{table}/events", "?partition=0", "no JSON".into(), 200);
    wait_for("a replay", || {
        (call("post /v1/tables/{table}/replay", "", json!({}), 200)["rejected"] == 1).then_some(())
    });
    call("delete /v1/tables/{table}/rejected", "", none(), 200);
    call("post /v1/upgrade/finish", "", none(), 200);
    call("post /v1/nodes/{node}/drain", "", none(), 200);
    call("delete /v1/nodes/{node}/drain", "", none(), 200);
    call("delete /v1/nodes/{node}", "", none(), 409);
    call("delete /v1/users/{user}/trust", "", none(), 200);
    call("delete /v1/users/{user}", "", none(), 200);
    for mode in ["?dry_run=true", ""] {
        call("post /v1/tables/{table}/rollback", mode, replaced.clone(), 200);
        call("post /v1/tables/{table}/delete", mode, json!({"interval": "0/9", "where": "n = 1"}), 200);
        call("delete /v1/tables/{table}", mode, none(), 200);
    }
    assert_eq!(described, BTreeSet::new(), "these routes were not tried");
}
