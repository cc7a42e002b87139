//! `sys.usage` and the costs in `sys.queries`: what they count, who sees them, and the guide's steps.

use super::*;

const GUIDE: &str = include_str!("../../../../../docs/guides/usage.md");

fn rows(it: &Guarded, token: &str, sql: &str) -> Value {
    let (status, reply) = call(it, token, "POST /v1/sql", &[], json!({"query": sql}));
    assert_eq!(status, 200, "{sql}: {reply}");
    reply["rows"].clone()
}

fn wait_for_rows(it: &Guarded, token: &str, sql: &str, expected: Value) {
    wait_for(sql, || (rows(it, token, sql) == expected).then_some(()));
}

#[test]
fn tenants_and_shapes_are_counted_and_only_those_who_see_all_rows_see_their_costs() {
    let it = portal(&["--usage-interval", "100ms"]);
    let (key, analyst) = (trust_a_key(&it), it.user("analyst", &["t", "read"]));
    let [ann, bob] = [("ann", 1), ("bob", 2)].map(|(subject, n)| key.token(subject, json!({"n": n})));
    for (token, limit) in [(&ann, 7), (&ann, 8), (&bob, 9), (&analyst, 9), (&analyst, 9)] {
        rows(&it, token, &format!("SELECT COUNT(*) AS panel FROM t WHERE n < {limit}"));
    }
    assert!(ask(&it, &bob, "SELECT 'secret' FROM no_table").starts_with("40"));

    let counts = "SELECT user_name, subject, SUM(queries), SUM(errors), SUM(cpu_us) > 0 FROM sys.usage
        WHERE user_name <> 'admin' GROUP BY 1, 2 ORDER BY 1, 2";
    let expected = json!([["analyst", null, 2, 0, true], ["portal", "ann", 2, 0, true], ["portal", "bob", 2, 1, true]]);
    wait_for_rows(&it, &it.admin, counts, expected);
    assert_eq!(rows(&it, &bob, counts), json!([["portal", "bob", 2, 1, null]]));
    assert_eq!(rows(&it, &analyst, counts), json!([["analyst", null, 2, 0, true]]));

    let shapes = "SELECT query, SUM(queries) FROM sys.usage_by_shape WHERE query LIKE '%n < ?' OR errors > 0 GROUP BY 1 ORDER BY 2";
    wait_for_rows(
        &it,
        &it.admin,
        shapes,
        json!([["SELECT ? FROM ?", 1], ["SELECT COUNT(*) AS ? FROM t WHERE n < ?", 5]]),
    );
    assert!(ask(&it, &analyst, shapes).starts_with("403"));

    let costs = "SELECT COUNT(*), COUNT(DISTINCT fingerprint), COUNT(NULLIF(cpu_us, 0)), COUNT(cache), COUNT(requests), COUNT(scans_ms)
        FROM sys.queries WHERE query LIKE 'SELECT COUNT(*) AS panel%'";
    assert_eq!(rows(&it, &it.admin, costs), json!([[5, 1, 5, 5, 5, 5]]));
    assert_eq!(rows(&it, &analyst, costs), json!([[2, 1, 2, 2, 2, 2]]));
    assert_eq!(rows(&it, &ann, costs), json!([[2, 1, 0, 0, 0, 0]]));
    // A user who has lost its filtered grant must not learn afterwards what the hidden rows cost.
    it.rule(&["user", "revoke", "portal", "t"]);
    assert_eq!(rows(&it, &ann, costs), json!([[2, 1, 0, 0, 0, 0]]));
    assert_eq!(rows(&it, &ann, "SELECT cpu_us FROM sys.usage ORDER BY minute LIMIT 1"), json!([[null]]));

    it.rule(&["user", "drop", "analyst"]);
    let namesake = it.user("analyst", &["t", "read"]);
    assert_eq!(rows(&it, &namesake, "SELECT COUNT(*) FROM sys.usage"), json!([[0]]));

    let steps: Vec<_> = GUIDE.split("```sql\n").skip(1).map(|rest| rest.split("```").next().unwrap()).collect();
    let answers: Vec<_> = steps.iter().map(|sql| rows(&it, &it.admin, sql)).collect();
    assert!(answers.len() == 4 && answers[..3].iter().all(|rows| rows.as_array().unwrap().len() >= 3), "{answers:?}");
    assert_eq!(rows(&it, &it.admin, "SELECT SUM(errors) FROM usage_copy WHERE subject = 'bob'"), json!([[1]]));
}
