//! SQL's LIKE.

#[derive(Clone, Copy, PartialEq)]
enum Token {
    Exactly(char),
    One,
    Many,
}

pub(crate) struct Pattern {
    tokens: Vec<Token>,
    ignore_case: bool,
}

/// One character for all its cases. Mappings to several characters are left out.
fn fold(c: char) -> char {
    fn single(mut mapped: impl ExactSizeIterator<Item = char>) -> Option<char> {
        (mapped.len() == 1).then(|| mapped.next()).flatten()
    }
    if c.is_ascii() {
        return c.to_ascii_lowercase();
    }
    let upper = single(c.to_uppercase()).filter(|upper| !upper.is_ascii()).unwrap_or(c);
    single(upper.to_lowercase()).unwrap_or(upper)
}

impl Pattern {
    pub fn new(pattern: &str, ignore_case: bool) -> Self {
        let exactly = |c| Token::Exactly(if ignore_case { fold(c) } else { c });
        let mut chars = pattern.chars();
        let tokens = std::iter::from_fn(|| {
            Some(match chars.next()? {
                '%' => Token::Many,
                '_' => Token::One,
                '\\' => exactly(chars.next().unwrap_or('\\')),
                c => exactly(c),
            })
        });
        Self { tokens: tokens.collect(), ignore_case }
    }

    /// What every match starts with, and whether all that starts so is a match.
    pub fn prefix(&self) -> (String, bool) {
        let literal =
            |token: &Token| if let (Token::Exactly(c), false) = (token, self.ignore_case) { Some(*c) } else { None };
        let prefix: String = self.tokens.iter().map_while(literal).collect();
        let suffices = self.tokens[prefix.chars().count()..] == [Token::Many];
        (prefix, suffices)
    }

    /// Backtracks only to the last `%`, so it takes at most the product of the two lengths.
    pub fn matches(&self, text: &str) -> bool {
        let (mut tokens, mut rest) = (self.tokens.as_slice(), text.chars());
        let mut retry: Option<(&[Token], std::str::Chars)> = None;
        loop {
            if let [Token::Many, after @ ..] = tokens {
                (tokens, retry) = (after, Some((after, rest.clone())));
                continue;
            }
            let Some(c) = rest.next() else { return tokens.is_empty() };
            let c = Token::Exactly(if self.ignore_case { fold(c) } else { c });
            match (tokens, &mut retry) {
                ([token, after @ ..], _) if *token == c || *token == Token::One => tokens = after,
                (_, Some((after, from))) => {
                    from.next();
                    (tokens, rest) = (after, from.clone());
                }
                (_, None) => return false,
            }
        }
    }
}
