//! Pins what texts compile to. A stored summary is found by its expressions, so a text that compiles to another one loses it.
//!
//! `lowered.txt` has a text on one line, and its expression on the next. `UPDATE=1` writes the expressions of new texts. To change an
//! old one needs a line in the changelog.

use crate::fixture::ENGINE;
use baton_types::{TableSpec, scan::Sql};
use serde_json::json;
use std::{fs, path::Path};

const SPEC: &str = r#"{"name": "events", "columns": [{"name": "__time", "type": "timestamp"}, {"name": "n", "type": "long"},
    {"name": "x", "type": "double"}, {"name": "s", "type": "string"}, {"name": "b", "type": "boolean"},
    {"name": "t", "type": "timestamp"}, {"name": "d", "type": "date"}, {"name": "e", "type": "date"},
    {"name": "a", "type": "long[]"}, {"name": "j", "type": "json"}]}"#;

async fn compile(text: &str) -> String {
    let declared = serde_json::from_value(json!({"by": [text], "aggregates": ["COUNT(*)"]})).unwrap();
    let spec = TableSpec { summaries: vec![declared], ..TableSpec::from_json(SPEC).unwrap() };
    match ENGINE.compile_summaries(spec).await {
        Ok(spec) => {
            let summary = spec.summary_definitions().unwrap().remove(0).unwrap();
            summary.keys().iter().map(|key| format!("{}: {}", key.kind(), Sql(key))).collect::<Vec<_>>().join("; ")
        }
        Err(_) => "refused".into(),
    }
}

#[tokio::test]
async fn texts_compile_to_the_expressions_that_are_stored() {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/sql/lowered.txt");
    let (mut updated, mut failures) = (Vec::new(), Vec::new());
    for case in fs::read_to_string(&path).unwrap().trim_end().split("\n\n") {
        let (text, pinned) = case.split_once('\n').unwrap_or((case, ""));
        let compiled = compile(text).await;
        if compiled != pinned {
            failures.push(format!("{text}\n  was {pinned}\n  is  {compiled}"));
        }
        updated.push(format!("{text}\n{compiled}\n"));
    }
    if std::env::var_os("UPDATE").is_some() {
        return fs::write(&path, updated.join("\n")).unwrap();
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}
