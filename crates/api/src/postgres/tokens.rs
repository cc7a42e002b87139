//! Just enough of SQL's lexical structure to find statements, keywords and parameters. It takes linear time and
//! allocates nothing, so it is safe on a broker's own threads, where a parser is not.

use crate::{ApiError, Code};
use baton_sql::is_keyword;
use baton_types::comments::Comments;
use std::collections::BTreeSet;

/// A word, a number, a parameter, a quoted text with its quotes, or one other character.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Token<'a> {
    pub text: &'a str,
    /// Where it starts in the statement.
    pub start: usize,
}

impl<'a> Token<'a> {
    pub fn end(&self) -> usize {
        self.start + self.text.len()
    }

    pub fn is(&self, word: &str) -> bool {
        self.text.eq_ignore_ascii_case(word)
    }

    /// The zero-based index of the parameter, if this token is one: `$1` gives 0.
    pub fn parameter(&self) -> Option<usize> {
        usize::from(self.text.strip_prefix('$')?.parse::<u16>().ok()?).checked_sub(1)
    }

    /// The value of the string literal, if this token is one.
    pub fn string(&self) -> Option<String> {
        if let Some(quote) = dollar_quote(self.text) {
            return self.text[quote.len()..].strip_suffix(quote).map(Into::into);
        }
        let inside = |text: &'a str| text.strip_prefix('\'')?.strip_suffix('\'');
        let Some(escaped) = self.text.strip_prefix(['E', 'e']) else {
            return Some(inside(self.text)?.replace("''", "'"));
        };
        let (mut string, mut characters) = (String::new(), inside(escaped)?.chars());
        while let Some(character) = characters.next() {
            string.push(match character {
                '\'' => characters.next()?,
                '\\' => match characters.next()? {
                    't' => '\t',
                    'n' => '\n',
                    'r' => '\r',
                    other => Some(other).filter(char::is_ascii_punctuation)?,
                },
                other => other,
            });
        }
        Some(string)
    }

    /// The name of a cursor, a statement or a setting: in lower case, unless it is quoted.
    pub fn name(&self) -> String {
        match self.text.strip_prefix('"').and_then(|it| it.strip_suffix('"')) {
            Some(quoted) => quoted.replace("\"\"", "\""),
            None => self.text.to_ascii_lowercase(),
        }
    }
}

/// An iterator over a text's tokens, which skips spaces and comments. A quote or a comment that is never closed runs to
/// the end of the text.
#[derive(Clone)]
pub struct Tokens<'a> {
    text: &'a str,
    at: usize,
    comments: Comments,
}

fn is_word(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || byte == b'_' || byte == b'$' || !byte.is_ascii()
}

/// The length of the quoted text that `bytes` start with.
fn quoted_length(bytes: &[u8], has_escapes: bool) -> usize {
    let (quote, mut at) = (bytes[0], 1);
    while let Some(&byte) = bytes.get(at) {
        let is_pair = byte == quote && bytes.get(at + 1) == Some(&quote) || byte == b'\\' && has_escapes;
        if byte == quote && !is_pair {
            return at + 1;
        }
        at += 1 + usize::from(is_pair);
    }
    bytes.len()
}

/// The `$$` or `$tag$` that `text` starts with, which opens a string that ends at the next one alike.
fn dollar_quote(text: &str) -> Option<&str> {
    let after = text.strip_prefix('$').filter(|after| !after.starts_with(|it: char| it.is_ascii_digit()))?;
    let tag = after.bytes().take_while(|byte| is_word(*byte) && *byte != b'$').count();
    after[tag..].starts_with('$').then(|| &text[..tag + 2])
}

impl<'a> Tokens<'a> {
    pub fn new(text: &'a str) -> Self {
        Self { text, at: 0, comments: Comments::default() }
    }

    /// The tokens of a part of the text, which must begin and end between tokens.
    pub fn within(text: &'a str, part: std::ops::Range<usize>) -> Self {
        Self { at: part.start, ..Self::new(&text[..part.end]) }
    }

    pub fn peek(&self) -> Option<Token<'a>> {
        self.clone().next()
    }

    /// The text from the next token on.
    pub fn rest(&self) -> &'a str {
        self.peek().map_or("", |token| &self.text[token.start..])
    }

    /// Where the last token ended.
    pub fn offset(&self) -> usize {
        self.at
    }

    /// Consumes the space-separated `words` if they all come next, and returns whether they did.
    pub fn eat(&mut self, words: &str) -> bool {
        let mut ahead = self.clone();
        let is_next = words.split(' ').all(|word| ahead.next().is_some_and(|token| token.is(word)));
        if is_next {
            *self = ahead;
        }
        is_next
    }

    pub fn eat_any(&mut self, choices: &[&str]) -> bool {
        choices.iter().any(|words| self.eat(words))
    }
}

impl<'a> Iterator for Tokens<'a> {
    type Item = Token<'a>;

    fn next(&mut self) -> Option<Token<'a>> {
        loop {
            let (start, rest) = (self.at, &self.text[self.at..]);
            let through =
                |from: usize, end: &str| rest[from..].find(end).map_or(rest.len(), |at| from + at + end.len());
            let (length, is_token) = match rest.as_bytes() {
                [] => return None,
                _ if let Some(length) = self.comments.length(rest) => (length, false),
                [space, ..] if space.is_ascii_whitespace() => (1, false),
                quoted @ [b'\'' | b'"', ..] => (quoted_length(quoted, false), true),
                [b'E' | b'e', quoted @ ..] if quoted.starts_with(b"'") => (1 + quoted_length(quoted, true), true),
                _ if let Some(quote) = dollar_quote(rest) => (through(quote.len(), quote), true),
                bytes => (bytes.iter().take_while(|byte| is_word(**byte)).count().max(1), true),
            };
            self.at += length;
            if is_token {
                return Some(Token { text: &rest[..length], start });
            }
        }
    }
}

pub fn malformed(tokens: &Tokens) -> ApiError {
    let near: String = tokens.rest().chars().take(40).collect();
    Code::Syntax.because(if near.is_empty() {
        "the statement ends too soon".into()
    } else {
        format!("unexpected {near:?}")
    })
}

/// The statements of a text, each from its first token to its last.
pub fn statements(text: &str) -> impl Iterator<Item = &str> {
    let mut tokens = Tokens::new(text);
    std::iter::from_fn(move || {
        let first = tokens.find(|token| !token.is(";"))?;
        let last = tokens.by_ref().take_while(|token| !token.is(";")).last().unwrap_or(first);
        Some(&text[first.start..last.end()])
    })
}

/// The statement of a text that may have only one. It is empty if the text has none.
pub fn only_statement(text: &str) -> Result<&str, ApiError> {
    let mut statements = statements(text);
    let first = statements.next().unwrap_or_default();
    statements.next().map_or(Ok(first), |_| Err(Code::Syntax.because("send one statement at a time")))
}

/// Splits `text` into the statements that end in `;`, and the unfinished one after them.
pub fn split_script(text: &str) -> (Vec<&str>, Option<&str>) {
    let mut finished: Vec<_> = statements(text).collect();
    let unfinished = finished.pop_if(|_| Tokens::new(text).last().is_some_and(|last| !last.is(";")));
    (finished, unfinished)
}

/// A query's text with `?` for each string and number, and without comments, for logs that no erasure reaches. A native
/// query is all strings, so nothing of it is left. An alias may be a value too, so the only names that stay are those of
/// functions, and the `known` ones, which are in lower case.
pub fn without_values(text: &str, known: &BTreeSet<String>) -> String {
    if text.trim_start().starts_with('{') {
        return "{?}".into();
    }
    let (mut masked, mut end) = (String::new(), 0);
    let mut tokens = Tokens::new(text);
    while let Some(token) = tokens.next() {
        if token.start > end {
            masked.push(' ');
        }
        let is_string = token.text.contains('\'') || dollar_quote(token.text).is_some();
        let is_value = is_string || token.text.starts_with(|it: char| it.is_ascii_digit());
        let is_word = is_word(token.text.as_bytes()[0]) && token.parameter().is_none();
        let is_syntax = is_word && (is_keyword(token.text) || tokens.peek().is_some_and(|next| next.is("(")));
        let is_name = token.text.starts_with('"') || is_word && !is_syntax;
        let is_alias = is_name && !known.contains(&token.name().to_lowercase());
        masked.push_str(if is_value || is_alias { "?" } else { token.text });
        end = token.end();
    }
    masked
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn statements_end_only_at_semicolons_outside_quotes_and_comments() {
        let text = r#"; a ';''' ";"; /* ; */ b E'\';é' -- ;
            ; c 'open;"#;
        assert_eq!(statements(text).collect::<Vec<_>>(), [r#"a ';''' ";""#, r"b E'\';é'", "c 'open;"]);
        let quoted = ["a $$;'$$ $1", "b $x$ $$; $x$ c$d$", "e"];
        assert_eq!(statements(&quoted.join(";")).collect::<Vec<_>>(), quoted);
    }

    proptest::proptest! {
        #[test]
        fn any_text_can_be_split(text in r#"[Eea'"\\/*;é \n$-]*"#) {
            statements(&text).flat_map(Tokens::new).for_each(|token| drop((token.string(), token.name())));
        }
    }

    #[test]
    fn a_logged_text_has_no_values() {
        let text =
            "SELECT \"a b\", $1 FROM t2 -- ann\nWHERE e IN ('ann', E'a\\'nn', $$ann$$) AND id=7.25 OR n LIKE 'an";
        let known = ["a b", "t2", "e", "id", "n"].map(String::from).into();
        let without_values = |text| without_values(text, &known);
        assert_eq!(without_values(text), r#"SELECT "a b", $1 FROM t2 WHERE e IN (?, ?, ?) AND id=?.? OR n LIKE ?"#);
        assert_eq!(without_values(r#" {"value": "ann"}"#), "{?}");
        assert_eq!(
            without_values(r#"SELECT arg_max(N, id) AS "ann@example.com", 1 ann, 2 `a@nn` FROM t2 "ann" ORDER BY ann"#),
            "SELECT arg_max(N, id) AS ?, ? ?, ? `?@?` FROM t2 ? ORDER BY ?"
        );
    }
}
