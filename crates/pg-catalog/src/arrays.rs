//! PostgreSQL's text form of an array of one dimension, such as `{a,"b c",NULL}`.

/// Parses an array's elements. Returns `None` if the text is not such an array, or has more than `most` elements.
pub fn parse(text: &str, most: usize) -> Option<Vec<Option<String>>> {
    let inside = text.trim_ascii().strip_prefix('{')?.strip_suffix('}')?.trim_ascii_start();
    let (mut elements, mut rest) = (Vec::new(), inside);
    while !inside.is_empty() {
        let (element, after) = first_element(rest.trim_ascii_start()).filter(|_| elements.len() < most)?;
        elements.push(element);
        match after.trim_ascii_start() {
            "" => break,
            more => rest = more.strip_prefix(',')?,
        }
    }
    Some(elements)
}

/// Parses the first element, and returns it with the text that follows it.
fn first_element(text: &str) -> Option<(Option<String>, &str)> {
    let Some(quoted) = text.strip_prefix('"') else {
        let (bare, rest) = text.split_at(text.find(',').unwrap_or(text.len()));
        let bare = Some(bare.trim_ascii_end()).filter(|it| !it.is_empty() && !it.contains(['{', '}', '"', '\\']))?;
        return Some(((!bare.eq_ignore_ascii_case("NULL")).then(|| bare.to_owned()), rest));
    };
    let (mut element, mut characters) = (String::new(), quoted.chars());
    loop {
        match characters.next()? {
            '"' => return Some((Some(element), characters.as_str())),
            '\\' => element.push(characters.next()?),
            other => element.push(other),
        }
    }
}

pub fn format(elements: impl IntoIterator<Item = Option<String>>) -> String {
    let write = |element: Option<String>| match element {
        None => "NULL".to_owned(),
        Some(text) if needs_quotes(&text) => format!("\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\"")),
        Some(text) => text,
    };
    format!("{{{}}}", elements.into_iter().map(write).collect::<Vec<_>>().join(","))
}

fn needs_quotes(text: &str) -> bool {
    text.is_empty()
        || text.eq_ignore_ascii_case("NULL")
        || text.contains(|c: char| c.is_whitespace() || "{},\"\\".contains(c))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_is_written_is_read_back() {
        let awkward = ["", "null", " a", "{,}", "\"", "\\", "é"].map(|text| Some(text.to_owned()));
        for elements in [Vec::new(), vec![None], awkward.to_vec()] {
            assert_eq!(parse(&format(elements.clone()), 7), Some(elements));
        }
    }

    #[test]
    fn malformed_nested_and_long_arrays_are_refused() {
        for text in ["", "a", "{a,}", "{,}", "{\"a}", "{\"a\"b}", "{{1},{2}}", "{1,2,3}"] {
            assert_eq!(parse(text, 2), None, "{text}");
        }
    }
}
