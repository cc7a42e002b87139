//! The equality of JSON values. Canonical text keeps `1` apart from `1.0`, but they are one number.

use super::{of_scalar, read::tokens};
use crate::Value;

/// The text that `text` shares with all values that equal it. It is canonical text, and is not longer.
pub fn equality_key(text: &str) -> String {
    let mut key = String::with_capacity(text.len());
    for token in tokens(text) {
        let other = other_spelling(token).filter(|other| (other.len(), other.as_str()) < (token.len(), token));
        key.push_str(other.as_deref().unwrap_or(token));
    }
    key
}

/// The texts of all values that equal `text`, unless there are over `most`.
pub fn spellings(text: &str, most: usize) -> Option<Vec<String>> {
    let mut all = vec![String::new()];
    for token in tokens(text) {
        let other = other_spelling(token);
        let others: Vec<_> =
            other.iter().flat_map(|other| all.iter().map(move |start| format!("{start}{other}"))).collect();
        all.iter_mut().for_each(|start| start.push_str(token));
        all.extend(others);
        if all.len() > most {
            return None;
        }
    }
    Some(all)
}

/// The double that is exactly this integer, or the 64-bit integer that is exactly this double.
fn other_spelling(token: &str) -> Option<String> {
    if let Ok(integer) = token.parse::<i128>() {
        return (integer as f64 as i128 == integer).then(|| of_scalar(&Value::Double(integer as f64)));
    }
    let integer = token.parse::<f64>().ok().filter(|double| double.fract() == 0.0)? as i128;
    (i64::MIN.into()..=u64::MAX.into()).contains(&integer).then(|| integer.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn equal_values_and_no_others_share_a_key() {
        let classes = r#"0 0.0 | -1 -1.0 | 1 1.0 | 1.5 | 10 10.0 | "1" | "1.0" | "\"1.0" | true | 1e-7 | 1e300
            | 9007199254740992 9007199254740992.0 | 9007199254740993 | 10000000000000000 1e16 | 9223372036854775807
            | -9223372036854775808 -9.223372036854776e18 | 10000000000000000000 1e19 | 1.8446744073709552e19
            | [1,2] [1.0,2] [1,2.0] [1.0,2.0] | {"1.0":1} {"1.0":1.0} | {"1":1} {"1":1.0}"#;
        let mut keys = std::collections::BTreeSet::new();
        for class in classes.split('|') {
            let mut texts: Vec<_> = class.split_whitespace().collect();
            texts.sort_unstable();
            let key = equality_key(texts[0]);
            for text in &texts {
                let mut all = spellings(text, 4).unwrap();
                all.sort_unstable();
                assert_eq!(all, texts);
                assert!(equality_key(text) == key && key.len() <= text.len(), "{text}");
            }
            assert!(keys.insert(key), "{class}");
        }
        assert_eq!(spellings("[1,2,3]", 4), None);
    }
}
