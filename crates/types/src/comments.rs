//! Where a comment of SQL ends, for those who split a text into statements before it is parsed.

/// Measures the comments of one text, from first to last, in linear time.
#[derive(Clone, Copy, Default)]
pub struct Comments {
    /// A comment did not end when read as nesting. PostgreSQL would refuse the text, so it is read as in Druid.
    is_flat: bool,
}

impl Comments {
    /// The length of the comment that `text` starts with. One that is never closed runs to the end.
    pub fn length(&mut self, text: &str) -> Option<usize> {
        if text.starts_with("--") {
            return Some(text.find(['\n', '\r']).unwrap_or(text.len()));
        }
        let inside = text.strip_prefix("/*")?;
        let nested = if self.is_flat { None } else { nested_length(text) };
        self.is_flat = nested.is_none();
        Some(nested.or_else(|| Some(inside.find("*/")? + 4)).unwrap_or(text.len()))
    }
}

/// The length of the comment that `text` opens with `/*`, if comments nest and it ends.
pub fn nested_length(text: &str) -> Option<usize> {
    let (mut depth, mut at) = (1, 2);
    while depth > 0 {
        match text.as_bytes().get(at..at + 2)? {
            b"/*" => (depth, at) = (depth + 1, at + 2),
            b"*/" => (depth, at) = (depth - 1, at + 2),
            _ => at += 1,
        }
    }
    Some(at)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_comment_ends_as_in_postgresql_unless_it_would_not_end_there() {
        for (comment, rest) in [
            ("-- a", "\rb"),
            ("-- a", "\nb"),
            ("/* é /* b */ -- */", " c"),
            ("/* /api/* */", " b /* c */"),
            ("/**/", "*/"),
            ("/*/ open", ""),
        ] {
            assert_eq!(Comments::default().length(&format!("{comment}{rest}")), Some(comment.len()), "{comment}");
        }
        assert_eq!(Comments::default().length("- -"), None);
    }
}
