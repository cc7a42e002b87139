//! Signed tokens: who gets in, what their claims show, and what belongs to a subject.

mod issuer;
mod usage;

use crate::{
    secured::{Guarded, certs},
    *,
};
use issuer::{Key, base64, key_set, now};
use std::sync::{Arc, Mutex};

const NUMBERS: &str = "SELECT n FROM t ORDER BY n";

/// A cluster whose table `t` has `n` from 0 to 5, and whose user `portal` reads the rows of its claim `n`.
fn portal(flags: &[&str]) -> Guarded {
    let it = Guarded::start(certs(), flags);
    it.rule(&["load", "t", &file(&it.cluster, "a.ndjson", events(0..6))]);
    it.user("portal", &["t", "read", "--where", "n = CLAIM('n')"]);
    it
}

fn trust(it: &Guarded, jwks: &str) {
    it.rule(&["user", "trust", "portal", "--jwks", jwks, "--issuer", issuer::NAME, "--audience", "baton"]);
}

fn trust_a_key(it: &Guarded) -> Key {
    let key = Key::new("EdDSA", "1");
    trust(it, &file(&it.cluster, "keys.json", key_set(&[&key])));
    key
}

fn call(it: &Guarded, token: &str, route: &str, more: &[(&str, &str)], body: Value) -> (u16, Value) {
    let ((method, path), bearer) = (route.split_once(' ').unwrap(), format!("Bearer {token}"));
    let headers = [&[("Authorization", &*bearer)], more].concat();
    let (status, reply) = it.cluster.request(method, path, &headers, body.to_string().as_bytes());
    (status, serde_json::from_str(&reply).unwrap_or_default())
}

/// The first column of the answer, or the status and message of the refusal.
fn ask(it: &Guarded, token: &str, sql: &str) -> String {
    match call(it, token, "POST /v1/sql", &[], json!({"query": sql})) {
        (200, reply) => Value::from_iter(reply["rows"].as_array().unwrap().iter().map(|it| it[0].clone())).to_string(),
        (status, reply) => format!("{status} {}", reply["message"].as_str().unwrap()),
    }
}

#[test]
fn a_token_gets_in_only_with_a_trusted_signature_issuer_audience_and_time() {
    let it = portal(&[]);
    let keys = ["RS256", "ES256", "EdDSA"].map(|algorithm| Key::new(algorithm, algorithm));
    let jwks = file(&it.cluster, "keys.json", key_set(&keys.each_ref()));
    trust(&it, &jwks);
    for key in &keys {
        let good = key.token("ann", json!({"n": 1, "aud": ["other", "baton"]}));
        assert_eq!(ask(&it, &good, NUMBERS), "[1]");
        let parts = |token: &str| token.split('.').map(String::from).collect::<Vec<_>>();
        let (own, other) = (parts(&good), parts(&key.token("ann", json!({"n": 2}))));
        let with_algorithm = |name: &str| base64(json!({"alg": name, "kid": key.public["kid"]}).to_string());
        let algorithm = key.public["alg"].as_str().unwrap();
        for (token, why) in [
            (format!("{}.{}.{}", own[0], other[1], own[2]), "signature is wrong"),
            (format!("{}.{}.", own[0], own[1]), "signature is wrong"),
            (format!("{}.{}.", with_algorithm("none"), own[1]), "not a JWT"),
            (format!("{}.{}.{}", with_algorithm("HS256"), own[1], own[2]), "not a JWT"),
            ("a.b.c".into(), "not a JWT"),
            (Key::new(algorithm, algorithm).token("ann", json!({"n": 1})), "signature is wrong"),
            (Key::new(algorithm, "new").token("ann", json!({"n": 1})), "key is not among"),
            (key.token("ann", json!({"iss": "https://other.example"})), "no user trusts"),
            (key.token("ann", json!({"aud": "other"})), "no user trusts"),
            (key.token("ann", json!({"aud": "absent"})), "no user trusts"),
            (key.token("ann", json!({"exp": now() - 1})), "expired at"),
            (key.token("ann", json!({"exp": "absent"})), "exp must be"),
            (key.token("ann", json!({"nbf": now() + 3_000})), "not valid before"),
            (key.token("absent", json!({})), "sub must be"),
        ] {
            let refusal = ask(&it, &token, NUMBERS);
            assert!(refusal.starts_with("401") && refusal.contains(why), "{why}: {refusal}");
        }
    }

    let token = keys[2].token("ann", json!({"n": 1}));
    it.rule(&["user", "create", "second"]);
    let again = ["user", "trust", "second", "--issuer", issuer::NAME, "--audience", "baton", "--jwks"];
    refused(it.by(&it.admin), &[&again[..], &[&jwks]].concat(), &["act as portal already"]);
    let secret = file(
        &it.cluster,
        "secret.json",
        r#"{"keys": [{"kty": "oct", "k": "c2VjcmV0"}, {"kty": "RSA", "n": "c2hvcnQ", "e": "AQAB"}]}"#,
    );
    refused(it.by(&it.admin), &[&again[..], &[&secret]].concat(), &["no public key"]);
    for end in ["distrust", "drop"] {
        trust(&it, &jwks);
        assert_eq!(ask(&it, &token, NUMBERS), "[1]");
        it.rule(&["user", end, "portal"]);
        assert!(ask(&it, &token, NUMBERS).starts_with("401"));
    }
    it.user("portal", &["t", "read"]);
    assert!(ask(&it, &token, NUMBERS).starts_with("401"));
}

#[test]
fn a_claim_is_a_value_that_converts_only_without_loss() {
    let it = portal(&[]);
    let key = trust_a_key(&it);
    let with = |claim: Value| ask(&it, &key.token("ann", json!({"n": claim})), NUMBERS);
    assert_eq!([json!(2), json!("2"), json!(2.0), json!(77)].map(with), ["[2]", "[2]", "[2]", "[]"]);
    for claim in json!(["absent", null, 2.5, "2 OR TRUE", [2], {"n": 2}, true, u64::MAX]).as_array().unwrap() {
        let refusal = with(claim.clone());
        assert!(refusal.starts_with("403") && refusal.contains(r#"claim "n""#), "{claim}: {refusal}");
    }
    assert!(ask(&it, &it.rule(&["user", "token", "portal"]), NUMBERS).starts_with("403"));

    let claims = json!({"n": 2, "ns": [4, "1"], "none": [], "s": "k1", "odd": "k1' OR 'a' = 'a", "roles": ["staff"]});
    let token = key.token("ann", claims);
    let literals = [
        ("n", "2"),
        ("ns", "ARRAY[4, 1]"),
        ("none", "ARRAY[-1]"),
        ("s", "'k1'"),
        ("odd", "'?'"),
        ("roles", "ARRAY['staff']"),
    ];
    let comparisons = ["=", "<>", "<", "<=", ">", ">="].into_iter().flat_map(|op| {
        ["n OP CLAIM('n')", "CLAIM('n') OP NULLIF(n, 3)", "CLAIM('n') OP 3"].map(|it| it.replace("OP", op))
    });
    let others = [
        "n = ANY(CLAIM('ns'))",
        "NULLIF(n, 3) <> ALL(CLAIM('ns'))",
        "n = ANY(CLAIM('none'))",
        "s = CLAIM('odd')",
        "LOWER(s) = CLAIM('s') AND n > 1 OR n = 0",
        "'staff' = ANY(CLAIM('roles')) OR n = CLAIM('n')",
        "NULLIF(n, 3) IN (CLAIM('n'), 5)",
        "n NOT IN (CLAIM('n'), NULL)",
        "n NOT BETWEEN CLAIM('n') AND 4",
    ];
    for condition in comparisons.chain(others.map(String::from)).flat_map(|it| [format!("NOT ({it})"), it]) {
        it.rule(&["user", "grant", "portal", "t", "read", "--where", &condition]);
        let literal = literals
            .iter()
            .fold(condition.clone(), |text, (name, value)| text.replace(&format!("CLAIM('{name}')"), value));
        let expected = ask(&it, &it.admin, &format!("SELECT n FROM t WHERE {literal} ORDER BY n"));
        assert_eq!(ask(&it, &token, NUMBERS), expected, "{condition}");
    }
    for condition in
        ["CLAIM('n')", "n = CLAIM('n') + 1", "s LIKE CLAIM('s')", "s = CLAIM(s)", "CLAIM('a') = CLAIM('b')"]
    {
        refused(it.by(&it.admin), &["user", "grant", "portal", "t", "read", "--where", condition], &["compare CLAIM"]);
    }
    assert!(ask(&it, &token, "SELECT CLAIM('n')").starts_with("400"));
}

#[test]
fn keys_rotate_without_a_restart_and_outlast_their_issuer() {
    let mut it = portal(&[]);
    let [first, second, third] = ["1", "2", "3"].map(|id| Key::new("ES256", id));
    let published = Arc::new(Mutex::new(Some(key_set(&[&first]))));
    trust(&it, &issuer::publish(published.clone()));
    let gets_in = |it: &Guarded, key: &Key| ask(it, &key.token("ann", json!({"n": 1})), NUMBERS) == "[1]";
    let verified = first.token("ann", json!({"n": 1}));
    assert_eq!(ask(&it, &verified, NUMBERS), "[1]");
    assert!(!gets_in(&it, &second));

    *published.lock().unwrap() = Some(key_set(&[&second]));
    assert!(gets_in(&it, &second));
    assert!(ask(&it, &verified, NUMBERS).starts_with("401"));

    for broken in [None, Some("<html>"), Some(r#"{"keys": []}"#)] {
        *published.lock().unwrap() = broken.map(String::from);
        assert_eq!([&third, &second].map(|key| gets_in(&it, key)), [false, true]);
    }
    it.cluster.signal("broker-0", libc::SIGKILL);
    wait_for("the broker", || run(it.by(&it.admin), &["sql", NUMBERS], "").ok());
    assert!(gets_in(&it, &second));

    it.cluster.signal("coordinator-0", libc::SIGSTOP);
    *published.lock().unwrap() = Some(key_set(&[&third]));
    assert!(ask(&it, &third.token("ann", json!({"n": 1})), NUMBERS).starts_with("503"));
    it.cluster.signal("coordinator-0", libc::SIGCONT);
    wait_for("the new key", || gets_in(&it, &third).then_some(()));
}

#[test]
fn queries_results_keys_and_limits_belong_to_a_subject_and_outlast_its_token() {
    let it = portal(&[]);
    let key = trust_a_key(&it);
    let [ann, bob] = ["ann", "bob"].map(|subject| key.token(subject, json!({"n": 1})));
    let [renewed, moved] = [json!({"n": "1", "jti": 2}), json!({"n": 2})].map(|claims| key.token("ann", claims));
    let start = |token| {
        call(&it, token, "POST /v1/queries", &[("Idempotency-Key", "k")], json!({"query": NUMBERS})).1["id"].take()
    };
    let id = start(&ann);
    assert_eq!(start(&renewed), id);
    assert!(start(&bob).as_str().is_some_and(|other| id != other));
    let query = format!("/v1/queries/{}", id.as_str().unwrap());
    let result = |token: &String| call(&it, token, &format!("GET {query}/result"), &[], Value::Null);
    wait_for("the result", || (result(&renewed).1["rows"] == json!([[1]])).then_some(()));
    assert_eq!([&bob, &moved].map(|token| result(token).0), [404, 403]);
    assert_eq!(call(&it, &bob, &format!("DELETE {query}"), &[], json!({})).0, 404);
    let subjects = "SELECT DISTINCT user_name || '/' || subject FROM sys.queries WHERE subject IS NOT NULL ORDER BY 1";
    assert_eq!(ask(&it, &bob, subjects), r#"["portal/bob"]"#);
    assert_eq!(ask(&it, &it.admin, subjects), r#"["portal/ann","portal/bob"]"#);

    it.rule(&["user", "grant", "portal", "u", "read,write"]);
    let append = |token: &String| {
        let route = "POST /v1/tables/u/events?partition=0&producer=p&sequence=0";
        call(&it, token, route, &[], json!({"__time": "2027-01-01T00:00:00Z"})).1["from"].take()
    };
    assert_eq!([&ann, &renewed, &bob].map(append), [0, 0, 1]);

    it.rule(&["load", "u", &file(&it.cluster, "b.ndjson", events(0..50_000))]);
    let endless =
        json!({"query": "SELECT COUNT(*) FROM u a, u b, u c WHERE a.n + b.n + c.n = 7", "timeout_ms": 300_000});
    for (limit, for_bob) in [("--cores", "[1]"), ("--total-cores", "429")] {
        it.rule(&["user", "limit", "portal", limit, "0.01"]);
        let refusal = call(&it, &ann, "POST /v1/sql", &[], endless.clone()).1;
        assert!(refusal["message"].as_str().unwrap().contains("share of the CPU"), "{refusal}");
        assert!(ask(&it, &renewed, NUMBERS).starts_with("429"));
        assert!(ask(&it, &bob, NUMBERS).starts_with(for_bob), "{limit}");
    }
}

#[test]
fn a_token_is_a_password_whose_session_ends_when_it_expires() {
    let port = baton_testkit::free_port().to_string();
    let it = portal(&["--pg-port", &port]);
    let key = trust_a_key(&it);
    let psql = |user: &str, token: &str, statements: &[&str]| {
        let mut psql = Command::new("psql");
        psql.args([&format!("host=127.0.0.1 port={port} user={user} password={token}"), "-wXAtq"]);
        let output = psql.args(statements.iter().flat_map(|statement| ["-c", statement])).output().unwrap();
        [output.stdout, output.stderr].map(|text| String::from_utf8(text).unwrap())
    };
    let lasting = key.token("ann", json!({"n": 3, "more": "x".repeat(11_000)}));
    assert!(psql("portal", &lasting.repeat(2), &[NUMBERS])[1].contains("over 16 KiB"));
    assert_eq!(psql("portal", &lasting, &[NUMBERS]), ["3\n", ""]);
    assert!(psql("admin", &lasting, &[NUMBERS])[1].contains("for another user"));
    let brief = key.token("ann", json!({"n": 4, "exp": now() + 10}));
    let [rows, errors] = psql("portal", &brief, &[NUMBERS, "\\! sleep 10", NUMBERS]);
    assert!(rows == "4\n" && errors.contains("FATAL:  the token expired"), "{rows} {errors}");
}
