//! What must not confirm a guess: credentials, and the summaries that tuning makes of others' queries.

use baton_types::{
    Column, ColumnType, Credentials, Summary, Value,
    scan::{Expr, Filter, Scan},
};

fn column(name: &str) -> Expr {
    Expr::Column(Column { name: name.into(), kind: ColumnType::String })
}

fn is(name: &str, value: &str) -> Filter {
    Filter::In(column(name), vec![Value::String(value.into())])
}

#[test]
fn a_summary_with_constants_from_beyond_the_row_filter_is_revealing() {
    let guess = is("campaign", "takeover");
    let scan = Scan::count(Filter::restricted(is("tenant", "acme"), guess.clone()));
    let plain = [
        Summary::groups(Filter::TRUE, vec![column("tenant"), column("campaign")], []),
        Summary::groups(is("tenant", "acme"), vec![column("campaign")], []),
        Summary::groups(is("tenant", "acme").and(guess.clone()), Vec::new(), []),
    ];
    let revealing = [
        Summary::groups(guess.clone(), vec![column("tenant")], []),
        Summary::groups(is("tenant", "acme").and(guess.clone()), vec![column("campaign")], []),
        Summary::groups(Filter::TRUE, vec![column("tenant"), Expr::condition(guess.clone())], []),
    ];
    assert!(plain.iter().all(|it| !it.is_revealing_to(&scan)));
    assert!(revealing.iter().all(|it| it.is_revealing_to(&scan) && !it.is_revealing_to(&Scan::count(guess.clone()))));
}

#[test]
fn only_the_row_filter_picks_the_files_to_read() {
    let filter = Filter::restricted(is("tenant", "acme"), is("email", "guess"));
    assert!(filter.values_of("tenant").is_some() && filter.values_of("email").is_none());
    assert_eq!(filter.and(is("a", "b")).prunable(), &is("tenant", "acme"));
}

#[test]
fn the_right_password_counts_as_a_change() {
    let with = |json: &str| serde_json::from_str::<Credentials>(json).unwrap();
    let stored = with(r#"{"sasl.password": "right"}"#);
    assert!(with(r#"{"sasl.password": "(hidden)"}"#).leaves_unchanged(&stored));
    for changed in [r#"{"sasl.password": "right"}"#, r#"{"sasl.password": "wrong"}"#, "{}"] {
        assert!(!with(changed).leaves_unchanged(&stored), "{changed}");
    }
}
