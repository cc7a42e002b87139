//! Canonical text is stored in files and compared by its bytes, so these examples must never change.

use baton_types::{
    ColumnType::{self, *},
    json::{self, Path},
};

fn stored(text: &str, kind: ColumnType) -> std::string::String {
    json::canonical(text.as_bytes(), kind).map_or_else(|error| error.to_string(), |it| it.unwrap_or("NULL".into()))
}

#[test]
fn equal_values_have_one_text() {
    let given =
        r#" {"b": [1, 2.50, 1E20, 1e-7, -0.0, {"y": null, "x": true}], "a": 1, "a b": {}, "a": "\u00e9\/\n\u0001"} "#;
    let text = r#"{"a":"é/\n\u0001","a b":{},"b":[1,2.5,1e20,1e-7,0.0,{"x":true,"y":null}]}"#;
    assert_eq!((stored(given, Json), stored(text, Json)), (text.into(), text.into()));
    assert_eq!(stored("null", Json), "NULL");
    assert!(stored("{} 1", Json).starts_with("malformed JSON"));
}

#[test]
fn elements_convert_if_nothing_is_lost() {
    assert_eq!(
        stored(r#"[12, "12", 12.0, null, -9223372036854775808]"#, LongArray),
        "[12,12,12,null,-9223372036854775808]"
    );
    assert_eq!(stored(r#"[1, "2.5", "NaN"]"#, DoubleArray), r#"[1.0,2.5,"NaN"]"#);
    assert_eq!(stored(r#"["a", 1, true]"#, StringArray), r#"["a","1","true"]"#);
    assert_eq!(stored(r#"[true, "false", 1]"#, BooleanArray), "[true,false,true]");
    assert_eq!((stored(r#""a""#, StringArray), stored("[]", LongArray)), (r#"["a"]"#.into(), "[]".into()));
    for lossy in [
        "[1, 12.5]",
        "[1, true]",
        "[1, 9007199254740993.0]",
        "[1, 9223372036854775808]",
        "[1, [2]]",
        "[1, {}]",
        r#"[1, "x"]"#,
    ] {
        assert_eq!(stored(lossy, LongArray), "element 1 is not a long");
    }
}

#[test]
fn paths_find_values() {
    let text = r#"{"a":{"b":[1,{"c":"x,\"]"},3]},"http.method":"GET"}"#;
    let find = |path: &str| path.parse::<Path>().unwrap().find(text);
    assert_eq!((find("$"), find("$.a.b[-1]"), find("$.a.b[1].c")), (Some(text), Some("3"), Some(r#""x,\"]""#)));
    assert_eq!((find("$.a.b[3]"), find("$.a.b[-4]"), find("$.a.b.c"), find("$.http")), (None, None, None, None));
    for spelling in ["$['http.method']", "$.['http.method']", r#"$."http.method""#, r#"$["http.method"]"#] {
        assert_eq!(spelling.parse::<Path>().unwrap().to_string(), "$['http.method']");
        assert_eq!(find(spelling), Some(r#""GET""#));
    }
    assert!(["", "a", "$.", "$..a", "$.*", "$[*]", "$['a"].iter().all(|bad| bad.parse::<Path>().is_err()));
}

proptest::proptest! {
    #[test]
    fn any_text_can_be_read(text in r#"[\[\]{}",:\\aé1n]{0,12}"#) {
        json::elements(&text).into_iter().flatten().for_each(|element| drop(json::scalar_text(element)));
        json::members(&text).into_iter().flatten().for_each(|(name, _)| drop(json::scalar_text(name)));
        drop(format!("${text}").parse::<Path>());
    }
}
