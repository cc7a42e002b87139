//! How `baton sql` shows an estimate: as `40,960 ±4%`, with notes on what it was made from.

use crate::{sql::items, terminal};
use indicatif::HumanCount;
use serde_json::Value;

/// If the error exceeds this share of the value, the bounds are shown instead of a percentage.
const WIDEST_SHARE: f64 = 0.5;
/// The digits shown of an estimated double. More would only be noise.
const SIGNIFICANT_DIGITS: i32 = 5;

/// Replaces each estimated cell of `table`, which holds the reply's rows, with its value and its error.
pub fn show_bounds(answer: &Value, table: &mut [Vec<String>]) {
    for ((cells, values), bounds) in table.iter_mut().zip(items(&answer["rows"])).zip(items(&answer["bounds"])) {
        for ((text, value), ends) in cells.iter_mut().zip(items(values)).zip(items(bounds)) {
            if let Some(estimate) = cell(value, ends) {
                *text = estimate;
            }
        }
    }
}

fn cell(value: &Value, ends: &Value) -> Option<String> {
    let (low, high) = (ends[0].as_f64()?, ends[1].as_f64()?);
    let share = value.as_f64().map_or(f64::INFINITY, |value| (value - low).max(high - value) / value.abs());
    let error = if share <= WIDEST_SHARE { format!("±{}%", percent(share)) } else { format!("({})", range(ends)) };
    Some(format!("{} {error}", number(value)))
}

/// Formats a share as a percentage, rounded up so that the error never looks smaller than it is.
fn percent(share: f64) -> String {
    let decimals = [0.03, 0.003].into_iter().filter(|limit| share < *limit).count();
    let steps = 10_f64.powi(decimals as i32);
    format!("{:.decimals$}", (share * 100.0 * steps).ceil() / steps)
}

fn range(ends: &Value) -> String {
    format!("{} to {}", number(&ends[0]), number(&ends[1]))
}

fn number(value: &Value) -> String {
    match (value.as_i64(), value.as_f64()) {
        (Some(i64::MAX), _) | (_, Some(f64::MAX)) => "∞".into(),
        (Some(i64::MIN), _) | (_, Some(f64::MIN)) => "-∞".into(),
        (Some(long), _) => format!("{}{}", if long < 0 { "-" } else { "" }, HumanCount(long.unsigned_abs())),
        (_, Some(double)) if double != 0.0 => {
            let decimals = (SIGNIFICANT_DIGITS - 1 - double.abs().log10().floor() as i32).max(0) as usize;
            if decimals == 0 && double.abs() < i64::MAX as f64 {
                number(&(double.round() as i64).into())
            } else {
                format!("{double:.decimals$}")
            }
        }
        _ => terminal::cell(value),
    }
}

/// The notes about an estimate, which are printed to standard error below the rows in every format.
pub fn notes(answer: &Value) -> Vec<String> {
    let Some(confidence) = answer["confidence"].as_f64() else {
        return Vec::from_iter(answer["not_estimated"].as_str().map(|reason| format!("EXACT: {reason}")));
    };
    let estimate = &answer["estimate"];
    let sample = |sample: &Value| {
        let kept = sample["column"].as_str().map_or("rows".into(), |column| format!("values of {column}"));
        let time = if sample["intervals"].is_null() { "" } else { " where summaries do not reach" };
        format!("1 in {} {kept}{time}", HumanCount(1 << sample["level"].as_u64().unwrap_or(0)))
    };
    let samples: Vec<_> = items(&estimate["samples"]).map(sample).collect();
    let mut notes = vec![format!("ESTIMATE: from {}, with bounds at {}%", samples.join(" and "), confidence * 100.0)];
    notes.extend(
        estimate["certain_rows"]
            .as_u64()
            .map(|rows| format!("ESTIMATE: the first {rows} of these rows surely belong among them")),
    );
    let unseen = items(&answer["columns"]).zip(items(&estimate["unseen"])).filter(|(_, ends)| !ends.is_null());
    let unseen: Vec<_> =
        unseen.map(|(column, ends)| format!("{} {}", terminal::cell(&column["name"]), range(ends))).collect();
    notes.extend(
        (!unseen.is_empty()).then(|| format!("ESTIMATE: a group that the sample missed has {}", unseen.join("; "))),
    );
    notes
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    #[test]
    fn a_cell_shows_its_error_or_its_bounds() {
        let cases = [
            (json!(40960), json!([39400, 42500]), "40,960 ±4%"),
            (json!(-1234.56789), json!([-1236.0, -1233.0]), "-1234.6 ±0.13%"),
            (json!(1e6), json!([999_800.0, 1_000_210.0]), "1,000,000 ±0.03%"),
            (json!(64), json!([1, 450]), "64 (1 to 450)"),
            (json!(null), json!([0.0, f64::MAX]), "NULL (0.0 to ∞)"),
        ];
        for (value, ends, expected) in cases {
            assert_eq!(super::cell(&value, &ends).unwrap(), expected);
        }
        assert_eq!(super::cell(&json!(7), &json!(null)), None);
    }
}
