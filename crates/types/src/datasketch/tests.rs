//! Against the Java library's bytes and estimates, which `testing/datasketches/Fixtures.java` has written.

use super::*;
use serde_json::Value;

const VALUES: &str = include_str!("../../../../testing/datasketches/values.ndjson");
const FORMS: &str = include_str!("../../../../testing/datasketches/forms.ndjson");

fn cases(file: &str) -> impl Iterator<Item = (SketchKind, Value)> {
    let cases = file.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    cases.map(|it| (if it["kind"] == "theta" { SketchKind::Theta } else { SketchKind::Hll }, it))
}

fn of(kind: SketchKind, type_name: &str, numbers: impl Iterator<Item = i64>) -> SketchUnion {
    let mut union = SketchUnion::default();
    for i in numbers {
        let text = if i % 3 == 0 { format!("é😀-{i}") } else { format!("user-{i}") };
        let item = match type_name {
            "long" => Item::Long(i * 7919 - 1000),
            "double" => Item::Double(i as f64 / 4.0 - 2.0),
            "utf8" => Item::Utf8(text.as_bytes()),
            _ => Item::Text(text.as_bytes()),
        };
        union.add(kind, item);
    }
    union
}

fn assert_as_in_java(union: &SketchUnion, case: &Value) {
    let [low, high] = union.bounds(2).unwrap();
    for (ours, javas) in [(union.estimate(), &case["estimate"]), (low, &case["bounds"][0]), (high, &case["bounds"][1])]
    {
        assert!((ours - javas.as_f64().unwrap()).abs() <= ours * 1e-12, "{ours} for {case}");
    }
}

#[test]
fn values_are_hashed_and_counted_as_in_java() {
    for (kind, case) in cases(VALUES) {
        let union = of(kind, case["type"].as_str().unwrap(), 0..case["count"].as_i64().unwrap());
        assert_as_in_java(&union, &case);
        if let Some(bytes) = case["bytes"].as_str() {
            assert_eq!(SketchUnion::of_text(kind, bytes.as_bytes()).unwrap().to_text(kind), union.to_text(kind));
        }
    }
}

#[test]
fn every_form_of_javas_is_read_and_has_our_hashes() {
    for (kind, case) in cases(FORMS) {
        let text = case["bytes"].as_str().unwrap();
        assert_eq!(kind.checked_text(format!("\"{text}\"").as_bytes()).as_deref(), Ok(text), "{case}");
        let mut union = SketchUnion::of_text(kind, text.as_bytes()).unwrap();
        assert_as_in_java(&union, &case);
        union.merge(&of(kind, "text", 0..case["count"].as_i64().unwrap()));
        assert_as_in_java(&union, &case);
    }
}

#[test]
fn the_bytes_do_not_depend_on_order_or_on_how_values_were_split() {
    for kind in SketchKind::ALL {
        for count in [0, 1, 5, 100, 384, 385, 16_384, 16_385, 40_000] {
            let mut merged = SketchUnion::default();
            for part in 0..5 {
                let values = of(kind, "long", (0..count).rev().filter(|i| i % 5 == part || i % 7 == part));
                match part % 3 {
                    0 => merged.merge(&values),
                    1 => merged.add_stored(&values.to_stored()).unwrap(),
                    _ => merged.add_text(kind, values.to_text(kind).as_bytes()).unwrap(),
                }
            }
            let whole = of(kind, "long", 0..count);
            assert!(merged.to_text(kind) == whole.to_text(kind), "{kind:?} of {count}");
            assert!(merged.estimate() == whole.estimate() && whole.to_text(kind).len() <= MAX_UNION_TEXT_BYTES);
            assert!(kind.checked_text(whole.to_text(kind).as_bytes()).is_ok());
        }
    }
}

#[test]
fn damaged_bytes_are_refused_or_can_be_used() {
    let mut refused = 0;
    for (kind, case) in cases(FORMS) {
        let bytes = BASE64_STANDARD.decode(case["bytes"].as_str().unwrap()).unwrap();
        assert!(kind.text_of_bytes(&bytes[..bytes.len() - 1]).is_err(), "{case}");
        assert!(kind.text_of_bytes(&[&bytes[..], &[1]].concat()).is_err(), "{case}");
        let places = (0..bytes.len()).filter(|at| *at < 48 || at + 12 >= bytes.len());
        for (at, flip) in places.flat_map(|at| [1, 2, 4, 8, 16, 32, 64, 128, 255, bytes[at]].map(|flip| (at, flip))) {
            let mut damaged = bytes.clone();
            damaged[at] ^= flip;
            let Ok(text) = kind.text_of_bytes(&damaged) else {
                refused += 1;
                continue;
            };
            for others in [0, 3, 400] {
                let mut union = SketchUnion::of_text(kind, text.as_bytes()).unwrap();
                union.merge(&of(kind, "long", 0..others));
                assert!(union.estimate().is_finite() && union.bounds(1).is_some(), "{at} ^ {flip} of {case}");
                assert!(kind.checked_text(union.to_text(kind).as_bytes()).is_ok(), "{at} ^ {flip} of {case}");
            }
        }
    }
    assert!(refused > 5_000, "{refused}");
    let [theta, hll] = SketchKind::ALL;
    let refusal = hll.checked_text(SketchUnion::default().to_text(theta).as_bytes()).unwrap_err();
    assert_eq!(refusal.to_string(), "not a sound hll sketch: it is of the type theta");
    assert!(theta.checked_text(b"").is_err() && theta.checked_text(b"user-7").is_err());
}

#[test]
fn removed_values_leave_the_sketch_of_the_others() {
    for kind in SketchKind::ALL {
        for (count, removed) in [(0, 1), (1, 1), (9, 3), (300, 7), (384, 6_000), (10_000, 5_000)] {
            let items: Vec<_> = (0..removed).map(|i| Item::Long(i * 7919 - 1000)).collect();
            let mut rest = SketchUnion::default();
            rest.add_stored(&Removal::of(kind, &items).apply(&of(kind, "long", 0..count).to_stored()).unwrap())
                .unwrap();
            let first = if kind == SketchKind::Hll && count > 384 { 0 } else { removed };
            assert_eq!(rest.to_text(kind), of(kind, "long", first..count).to_text(kind), "{kind:?} of {count}");
        }
    }
}
