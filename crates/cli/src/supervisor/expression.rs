//! Translates Druid's native expressions into SQL, as far as SQL has something that means the same.
//!
//! Druid types a field by each record's value, and a table must declare it. So each place in an expression passes down a
//! hint of the type that it expects.

use baton_types::ColumnType::{self, Boolean, Double, Long, String as Text};

/// From the loosest to the tightest. Longer signs come before those that they start with.
const OPERATORS: [&[&str]; 4] = [&["&&", "||"], &["==", "!=", "<=", ">=", "<", ">"], &["+", "-"], &["*", "/", "%"]];
/// The limit on an expression's length also bounds how deeply it can be nested.
const MAX_BYTES: usize = 4_096;

/// Druid's name, the types of the arguments, that of the result, and the SQL with a `?` for each argument.
const FUNCTIONS: [(&str, &[ColumnType], ColumnType, &str); 22] = [
    ("lower", &[Text], Text, "LOWER(?)"),
    ("upper", &[Text], Text, "UPPER(?)"),
    ("trim", &[Text], Text, "TRIM(?)"),
    ("ltrim", &[Text], Text, "LTRIM(?)"),
    ("rtrim", &[Text], Text, "RTRIM(?)"),
    ("reverse", &[Text], Text, "REVERSE(?)"),
    ("strlen", &[Text], Long, "LENGTH(?)"),
    ("left", &[Text, Long], Text, "LEFT(?, ?)"),
    ("right", &[Text, Long], Text, "RIGHT(?, ?)"),
    ("replace", &[Text, Text, Text], Text, "REPLACE(?, ?, ?)"),
    ("substring", &[Text, Long], Text, "SUBSTRING(?, ? + 1)"),
    ("substring", &[Text, Long, Long], Text, "SUBSTRING(?, ? + 1, ?)"),
    ("regexp_extract", &[Text, Text], Text, "REGEXP_EXTRACT(?, ?)"),
    ("regexp_extract", &[Text, Text, Long], Text, "REGEXP_EXTRACT(?, ?, ?)"),
    ("regexp_replace", &[Text, Text, Text], Text, "REGEXP_REPLACE(?, ?, ?)"),
    ("regexp_like", &[Text, Text], Boolean, "REGEXP_LIKE(?, ?)"),
    ("contains_string", &[Text, Text], Boolean, "CONTAINS_STRING(?, ?)"),
    ("abs", &[Double], Double, "ABS(?)"),
    ("floor", &[Double], Double, "FLOOR(?)"),
    ("ceil", &[Double], Double, "CEIL(?)"),
    ("sqrt", &[Double], Double, "SQRT(?)"),
    ("pow", &[Double, Double], Double, "POWER(?, ?)"),
];

type Result<T> = std::result::Result<T, String>;
/// Gives the name and the type of the column that has a field.
type Find<'a> = &'a mut dyn FnMut(&str, Option<ColumnType>) -> Result<(String, ColumnType)>;

pub struct Typed {
    pub sql: String,
    pub kind: ColumnType,
}

impl Typed {
    /// Druid's booleans are the longs 0 and 1, and its casts give null where they fail.
    pub fn cast_to(self, kind: ColumnType) -> Result<String> {
        let Self { sql, kind: from } = self;
        Ok(match (from, kind) {
            _ if from == kind || sql == "NULL" => sql,
            // Some casts repeat their operand, which doubles it at each level.
            _ if sql.len() > 16 * MAX_BYTES => return Err("its expression has too many casts within each other".into()),
            (Boolean, _) => {
                Self { sql: format!("CASE WHEN {sql} THEN 1 WHEN NOT {sql} THEN 0 END"), kind: Long }.cast_to(kind)?
            }
            (Long | Double, Text) => format!("CAST({sql} AS VARCHAR)"),
            (Double, Long) => format!("TRY_CAST({sql} AS BIGINT)"),
            // Druid drops a fraction. Whole numbers must not pass through a double, which would round long ones.
            (Text, Long) => {
                let of_boolean = format!("CASE WHEN {sql} = 'true' THEN 1 WHEN {sql} = 'false' THEN 0 END");
                format!(
                    "COALESCE(TRY_CAST({sql} AS BIGINT), TRY_CAST(TRY_CAST({sql} AS DOUBLE) AS BIGINT), {of_boolean})"
                )
            }
            (Long | Text, Double) => format!("TRY_CAST({sql} AS DOUBLE)"),
            _ => return Err(format!("its expression takes a {from} for a {kind}")),
        })
    }

    pub fn condition(self) -> Result<String> {
        match self.kind {
            Boolean => Ok(self.sql),
            Long | Double => Ok(format!("({} > 0)", self.sql)),
            other => Err(format!("its expression takes a {other} for a condition")),
        }
    }
}

enum Node {
    Field(String),
    Constant(String, ColumnType),
    /// A function or an operator.
    Call(String, Vec<Node>),
}

pub fn translate(text: &str, hint: Option<ColumnType>, find: Find) -> Result<Typed> {
    let mut parser = Parser(text);
    let node = (text.len() <= MAX_BYTES).then(|| parser.operation(0)).flatten().filter(|_| parser.0.trim().is_empty());
    // A field that is only copied is read as text, which keeps all the digits of a long.
    let hint = hint.filter(|it| *it != Long || !matches!(node, Some(Node::Field(_))));
    node.ok_or_else(|| format!("its expression {text:?} has no translation"))?.sql(hint, find)
}

impl Node {
    /// Whether it is a number whatever its fields are.
    fn is_number(&self) -> bool {
        match self {
            Self::Field(_) => false,
            Self::Constant(_, kind) => kind.is_number(),
            Self::Call(name, arguments) if name == "+" => arguments.iter().any(Self::is_number),
            Self::Call(name, _) => "-*/%".contains(name) || FUNCTIONS.iter().any(|it| it.0 == name && it.2.is_number()),
        }
    }

    /// Whether only the records decide its type.
    fn is_untyped(&self) -> bool {
        match self {
            Self::Field(_) => true,
            Self::Constant(sql, _) => sql == "NULL",
            Self::Call(name, arguments) => {
                ["+", "nvl", "coalesce", "if"].contains(&name.as_str())
                    && arguments.iter().rev().take(2).all(Self::is_untyped)
            }
        }
    }

    fn sql(&self, hint: Option<ColumnType>, find: Find) -> Result<Typed> {
        let (sql, kind) = match self {
            Self::Constant(sql, kind) => (sql.clone(), *kind),
            Self::Field(field) => match find(field, hint)? {
                (name, ColumnType::Timestamp) => (format!("TIMESTAMP_TO_MILLIS(\"{name}\")"), Long),
                (name, kind) => (format!("\"{name}\""), kind),
            },
            Self::Call(name, arguments) => call(name, arguments, hint, find)?,
        };
        Ok(Typed { sql, kind })
    }
}

/// Translates operands that must have one type, and returns that type too.
fn alike<const N: usize>(nodes: [&Node; N], hint: Option<ColumnType>, find: Find) -> Result<([String; N], ColumnType)> {
    let hint = if nodes.iter().any(|it| it.is_number()) { Some(Double) } else { hint };
    let typed: Vec<_> = nodes.iter().map(|it| it.sql(hint, find)).collect::<Result<_>>()?;
    let mut kinds = typed.iter().filter(|it| it.sql != "NULL").map(|it| it.kind);
    let first = kinds.next().unwrap_or(Text);
    let kind = kinds.try_fold(first, |a, b| match (a, b) {
        _ if a == b => Ok(a),
        (Long | Double, Long | Double) => Ok(Double),
        _ => Err(format!("its expression mixes a {a} with a {b}")),
    })?;
    Ok((std::array::from_fn(|position| typed[position].sql.clone()), kind))
}

fn call(name: &str, arguments: &[Node], hint: Option<ColumnType>, find: Find) -> Result<(String, ColumnType)> {
    Ok(match (name, arguments) {
        ("+" | "<" | "<=" | ">" | ">=", [a, b])
            if a.is_untyped() && b.is_untyped() && alike([a, b], hint.filter(|_| name == "+"), find)?.1 == Text =>
        {
            return Err(format!("its {name} works on numbers or on text, whichever the records have"));
        }
        ("&&" | "||", [a, b]) => {
            let (a, b) = (a.sql(None, find)?.condition()?, b.sql(None, find)?.condition()?);
            (format!("({a} {} {b})", if name == "&&" { "AND" } else { "OR" }), Boolean)
        }
        ("!", [a]) => (format!("(NOT {})", a.sql(None, find)?.condition()?), Boolean),
        ("-", [a]) => alike([a], Some(Double), find).map(|([a], kind)| (format!("(-{a})"), kind))?,
        (_, [a, b]) if OPERATORS[1].contains(&name) => {
            let ([a, b], _) = alike([a, b], None, find)?;
            (format!("({a} {} {b})", name.replace("==", "=")), Boolean)
        }
        ("+" | "-" | "*" | "/" | "%", [a, b]) => {
            match alike([a, b], if name == "+" { hint } else { Some(Double) }, find)? {
                ([a, b], Text) if name == "+" => (format!("({a} || {b})"), Text),
                ([a, b], kind @ (Long | Double)) => (format!("({a} {name} {b})"), kind),
                (_, kind) => return Err(format!("its expression applies {name} to a {kind}")),
            }
        }
        ("isnull", [a]) => (format!("({} IS NULL)", a.sql(None, find)?.sql), Boolean),
        ("notnull", [a]) => (format!("({} IS NOT NULL)", a.sql(None, find)?.sql), Boolean),
        ("nvl" | "coalesce", [a, b]) => {
            alike([a, b], hint, find).map(|([a, b], kind)| (format!("COALESCE({a}, {b})"), kind))?
        }
        ("if", [test, a, b]) => {
            let (test, ([a, b], kind)) = (test.sql(None, find)?.condition()?, alike([a, b], hint, find)?);
            (format!("CASE WHEN {test} THEN {a} ELSE {b} END"), kind)
        }
        ("concat", [_, ..]) => {
            let parts: Vec<_> =
                arguments.iter().map(|it| it.sql(Some(Text), find)?.cast_to(Text)).collect::<Result<_>>()?;
            (format!("CONCAT({})", parts.join(", ")), Text)
        }
        ("cast", [a, Node::Constant(to, _)]) => {
            let kind = match to.to_uppercase().as_str() {
                "'LONG'" => Long,
                "'DOUBLE'" => Double,
                "'STRING'" => Text,
                _ => return Err(format!("its cast to {to} has no translation")),
            };
            (a.sql(None, find)?.cast_to(kind)?, kind)
        }
        // A negative length stands for all the rest.
        ("substring", [_, _, Node::Call(sign, length)])
            if sign == "-" && matches!(length[..], [Node::Constant(..)]) =>
        {
            call(name, &arguments[..2], hint, find)?
        }
        _ => {
            let known = FUNCTIONS.iter().find(|(its, kinds, ..)| *its == name && kinds.len() == arguments.len());
            let (_, kinds, result, form) = known.ok_or_else(|| format!("its function {name} has no translation"))?;
            let mut pieces = form.split('?');
            let mut sql = pieces.next().unwrap_or_default().to_owned();
            for ((argument, kind), piece) in arguments.iter().zip(*kinds).zip(pieces) {
                sql = sql + &argument.sql(Some(*kind), find)?.cast_to(*kind)? + piece;
            }
            (sql, *result)
        }
    })
}

/// Holds the text that is still to be read. Its methods give `None` for what they do not understand.
struct Parser<'a>(&'a str);

impl<'a> Parser<'a> {
    fn eat(&mut self, sign: &str) -> bool {
        self.0.trim_start().strip_prefix(sign).map(|rest| self.0 = rest).is_some()
    }

    fn operation(&mut self, level: usize) -> Option<Node> {
        let Some(signs) = OPERATORS.get(level) else { return self.operand() };
        let mut left = self.operation(level + 1)?;
        while let Some(sign) = signs.iter().find(|sign| self.eat(sign)) {
            left = Node::Call(sign.to_string(), vec![left, self.operation(level + 1)?]);
        }
        Some(left)
    }

    fn operand(&mut self) -> Option<Node> {
        if let Some(sign) = ["!", "-"].into_iter().find(|sign| self.eat(sign)) {
            return Some(Node::Call(sign.into(), vec![self.operand()?]));
        } else if self.eat("(") {
            return self.operation(0).filter(|_| self.eat(")"));
        } else if self.eat("\"") {
            return self.quoted('"').map(Node::Field);
        } else if self.eat("'") {
            return Some(Node::Constant(format!("'{}'", self.quoted('\'')?.replace('\'', "''")), Text));
        }
        let rest = self.0.trim_start();
        let word: &'a str = rest.split(|it: char| !it.is_ascii_alphanumeric() && !"_$.".contains(it)).next()?;
        self.0 = &rest[word.len()..];
        Some(match word {
            "" => return None,
            "null" => Node::Constant("NULL".into(), Text),
            _ if word.parse::<i64>().is_ok() => Node::Constant(word.into(), Long),
            _ if word.starts_with(|it: char| it.is_ascii_digit()) => {
                Node::Constant(format!("{:?}", word.parse::<f64>().ok()?), Double)
            }
            _ if self.eat("(") => {
                let mut arguments = Vec::new();
                while !self.eat(")") {
                    (arguments.is_empty() || self.eat(",")).then_some(())?;
                    arguments.push(self.operation(0)?);
                }
                Node::Call(word.to_lowercase(), arguments)
            }
            _ => Node::Field(word.into()),
        })
    }

    /// Reads up to the closing quote.
    fn quoted(&mut self, quote: char) -> Option<String> {
        let (mut text, mut letters) = (String::new(), self.0.chars());
        loop {
            match letters.next()? {
                '\\' => text.push(letters.next().filter(|escaped| "\\'\"/".contains(*escaped))?),
                letter if letter == quote => break,
                letter => text.push(letter),
            }
        }
        self.0 = letters.as_str();
        Some(text)
    }
}
