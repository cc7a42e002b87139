//! Values, operators and casts.

use super::{Term, Translator, folded, listed};
use crate::{Category, Error, Result, Type, convert::quote_literal, functions::KEYWORDS, invalid, unsupported};
use sqlparser::ast::{
    AccessExpr, BinaryOperator, CaseWhen, DataType, Expr, Query, Subscript, TrimWhereField, UnaryOperator, Value,
};

/// The type that values of these types are all read as, where they meet in a comparison or in one column.
pub fn common_type(kinds: impl IntoIterator<Item = Type>) -> Type {
    let wider = |chosen: Type, other: Type| match (chosen.category(), other.category()) {
        _ if chosen == Type::UNKNOWN => other,
        _ if other == Type::UNKNOWN => chosen,
        (Category::Integer, Category::Integer) if other.bytes() > chosen.bytes() => other,
        (Category::Integer, Category::Float) => other,
        (Category::Text, Category::Text) if chosen != other => Type::TEXT,
        _ => chosen,
    };
    kinds.into_iter().fold(Type::UNKNOWN, wider)
}

/// Whether SQLite holds the values of both types alike.
fn is_held_alike(from: Type, to: Type) -> bool {
    let held_as = |kind: Type| match kind.element().category() {
        Category::Reference => (Category::Integer, kind.is_array()),
        other => (other, kind.is_array()),
    };
    held_as(from) == held_as(to)
}

fn boolean(sql: String) -> Term {
    Term::new(format!("({sql})"), Type::BOOL)
}

fn not_if(negated: bool) -> &'static str {
    if negated { "NOT " } else { "" }
}

/// The symbol of an operator, however it was written.
fn symbol(operator: &BinaryOperator) -> String {
    match operator {
        BinaryOperator::PGCustomBinaryOperator(parts) => parts.last().cloned().unwrap_or_default(),
        other => other.to_string(),
    }
}

impl Translator {
    pub(super) fn terms<'a>(&mut self, expressions: impl IntoIterator<Item = &'a Expr>) -> Result<Vec<Term>> {
        expressions.into_iter().map(|it| self.term(it)).collect()
    }

    pub(super) fn term_as(&mut self, expr: &Expr, kind: Type) -> Result<String> {
        let term = self.term(expr)?;
        Ok(self.cast(term, kind).sql)
    }

    pub(super) fn cast(&mut self, term: Term, to: Type) -> Term {
        if to == Type::UNKNOWN {
            return term;
        }
        for &place in &term.untyped {
            self.parameters[place].get_or_insert(if term.kind.is_array() { to.element() } else { to });
        }
        // A parameter without a type may be given as a number or as its text.
        if term.sql == "NULL" || is_held_alike(term.kind, to) && term.untyped.is_empty() {
            return Term::new(term.sql, to);
        }
        Term::new(format!("pg_cast({}, {}, {})", term.sql, term.kind.id(), to.id()), to)
    }

    /// The terms, all cast to their common type.
    pub(super) fn alike(&mut self, terms: Vec<Term>) -> (Vec<Term>, Type) {
        let kind = common_type(terms.iter().map(|it| it.kind));
        (terms.into_iter().map(|it| self.cast(it, kind)).collect(), kind)
    }

    pub(super) fn term(&mut self, expr: &Expr) -> Result<Term> {
        self.deeper(|it| it.expression(expr))
    }

    fn expression(&mut self, expr: &Expr) -> Result<Term> {
        Ok(match expr {
            Expr::Identifier(name) => self.named(&[folded(name)])?,
            Expr::CompoundIdentifier(names) => self.named(&names.iter().map(folded).collect::<Vec<_>>())?,
            Expr::CompoundFieldAccess { root, access_chain } => self.access(root, access_chain)?,
            Expr::Value(literal) => self.literal(&literal.value)?,
            // All text is compared by its bytes.
            Expr::Nested(inner) | Expr::Collate { expr: inner, .. } => self.term(inner)?,
            Expr::Cast { expr, data_type, .. } => self.cast_to_named(expr, data_type)?,
            Expr::TypedString(it) => self.cast_to_named(&Expr::Value(it.value.clone()), &it.data_type)?,
            Expr::UnaryOp { op: UnaryOperator::Not, expr } => {
                boolean(format!("NOT {}", self.term_as(expr, Type::BOOL)?))
            }
            Expr::UnaryOp { op: UnaryOperator::Minus, expr } => {
                self.term(expr).map(|it| Term::new(format!("(- {})", it.sql), it.kind))?
            }
            Expr::BinaryOp { left, op, right } => {
                let (left, right) = (self.term(left)?, self.term(right)?);
                self.operation(left, &symbol(op), right)?
            }
            Expr::IsNull(it) => self.test(it, Type::UNKNOWN, "IS NULL")?,
            Expr::IsNotNull(it) => self.test(it, Type::UNKNOWN, "IS NOT NULL")?,
            Expr::IsTrue(it) => self.test(it, Type::BOOL, "IS TRUE")?,
            Expr::IsNotTrue(it) => self.test(it, Type::BOOL, "IS NOT TRUE")?,
            Expr::IsFalse(it) => self.test(it, Type::BOOL, "IS FALSE")?,
            Expr::IsNotFalse(it) => self.test(it, Type::BOOL, "IS NOT FALSE")?,
            Expr::IsDistinctFrom(left, right) => {
                self.compare([&**left, right], |it| format!("{} IS NOT {}", it[0].sql, it[1].sql))?
            }
            Expr::IsNotDistinctFrom(left, right) => {
                self.compare([&**left, right], |it| format!("{} IS {}", it[0].sql, it[1].sql))?
            }
            Expr::Between { expr, negated, low, high } => self.compare([&**expr, low, high], |it| {
                format!("{} {}BETWEEN {} AND {}", it[0].sql, not_if(*negated), it[1].sql, it[2].sql)
            })?,
            Expr::InList { expr, list, negated } => self.compare([&**expr].into_iter().chain(list), |it| {
                format!("{} {}IN ({})", it[0].sql, not_if(*negated), listed(&it[1..]))
            })?,
            Expr::InSubquery { expr, subquery, negated } => {
                let (values, kind) = self.one_column(subquery)?;
                let value = self.term(expr)?;
                let kind = common_type([value.kind, kind]);
                boolean(format!("{} {}IN ({values})", self.cast(value, kind).sql, not_if(*negated)))
            }
            Expr::AnyOp { left, compare_op, right, .. } => self.quantified(left, compare_op, right, true)?,
            Expr::AllOp { left, compare_op, right } => self.quantified(left, compare_op, right, false)?,
            Expr::Like { negated, any: false, expr: text, pattern, escape_char }
            | Expr::ILike { negated, any: false, expr: text, pattern, escape_char } => {
                let (text, pattern) = (self.term(text)?, self.term_as(pattern, Type::TEXT)?);
                let escape = escape_char.as_ref().map(|it| self.term_as(it, Type::TEXT)).transpose()?;
                let ignores_case = matches!(expr, Expr::ILike { .. });
                self.matching(text, like(&pattern, escape.as_deref()), *negated, ignores_case)
            }
            Expr::Case { operand, conditions, else_result, .. } => {
                self.case(operand.as_deref(), conditions, else_result.as_deref())?
            }
            Expr::Exists { subquery, negated } => {
                boolean(format!("{}EXISTS ({})", not_if(*negated), self.query(subquery)?.sql))
            }
            Expr::Subquery(query) => {
                // SQLite would give the first of many rows.
                let (sql, kind) = self.one_column(query)?;
                let rows = format!("SELECT c0 FROM ({sql}) LIMIT 2");
                Term::new(format!("(SELECT CASE WHEN pg_at_most_one(count(*)) THEN min(c0) END FROM ({rows}))"), kind)
            }
            Expr::Array(array) => {
                let elements = self.terms(&array.elem)?;
                let (elements, kind) = self.alike(elements);
                let untyped = elements.iter().flat_map(|it| it.untyped.clone()).collect();
                Term { sql: format!("json_array({})", listed(&elements)), kind: kind.array(), untyped }
            }
            Expr::Function(function) => self.call(function)?,
            Expr::Position { expr, r#in } => self.call_on("strpos", [&**r#in, expr])?,
            Expr::Substring { expr, substring_from: Some(from), substring_for, .. } => {
                self.call_on("substr", [&**expr, from].into_iter().chain(substring_for.as_deref()))?
            }
            Expr::Trim { trim_where, trim_what, expr, trim_characters } => {
                let name = match trim_where {
                    Some(TrimWhereField::Leading) => "ltrim",
                    Some(TrimWhereField::Trailing) => "rtrim",
                    Some(TrimWhereField::Both) | None => "btrim",
                };
                let characters = trim_what.as_deref().into_iter().chain(trim_characters.iter().flatten());
                self.call_on(name, [&**expr].into_iter().chain(characters))?
            }
            other => return unsupported(other),
        })
    }

    fn named(&mut self, names: &[String]) -> Result<Term> {
        match (self.column(names)?, names) {
            (Some(column), _) => Ok(column),
            (None, [name]) if KEYWORDS.contains(&name.as_str()) || name == "user" => self.call_on(name, []),
            (None, _) => invalid(format!("there is no column {}", names.join("."))),
        }
    }

    /// Translates subscripts and field accesses, as in `t.list[1]` and `(pair).x`.
    fn access(&mut self, root: &Expr, mut steps: &[AccessExpr]) -> Result<Term> {
        let mut term = match root {
            Expr::Identifier(first) => {
                let mut names = vec![folded(first)];
                while let [AccessExpr::Dot(Expr::Identifier(name)), rest @ ..] = steps {
                    names.push(folded(name));
                    steps = rest;
                }
                self.named(&names)?
            }
            _ => self.term(root)?,
        };
        for step in steps {
            let (place, kind) = match step {
                AccessExpr::Subscript(Subscript::Index { index }) if term.kind.is_array() => {
                    (self.term_as(index, Type::INT4)?, term.kind.element())
                }
                // The only records are those of `_pg_expandarray`: a number in an array, and its place there.
                AccessExpr::Dot(Expr::Identifier(field)) if term.kind == Type::RECORD => {
                    (if folded(field) == "x" { "1" } else { "2" }.into(), Type::INT4)
                }
                other => return unsupported(other),
            };
            term = element(&term.sql, &place, kind);
        }
        Ok(term)
    }

    fn literal(&mut self, value: &Value) -> Result<Term> {
        Ok(match value {
            Value::Null => Term::new("NULL", Type::UNKNOWN),
            Value::Boolean(it) => Term::new(it.to_string(), Type::BOOL),
            Value::Number(digits, _) => match (digits.parse::<i64>(), digits.parse::<f64>()) {
                (Ok(it), _) => {
                    Term::new(it.to_string(), if i32::try_from(it).is_ok() { Type::INT4 } else { Type::INT8 })
                }
                (_, Ok(it)) if it.is_finite() => Term::new(format!("{it:?}"), Type::FLOAT8),
                _ => return invalid(format!("{digits} is not a number")),
            },
            Value::SingleQuotedString(text) | Value::EscapedStringLiteral(text) if !text.contains('\0') => {
                Term::new(quote_literal(text), Type::UNKNOWN)
            }
            Value::Placeholder(name) => {
                let Some(number @ 1..) = name.strip_prefix('$').and_then(|it| it.parse::<u16>().ok()) else {
                    return invalid(format!("{name} is not a parameter; write $1, $2 and so on"));
                };
                let place = usize::from(number) - 1;
                self.parameters.resize(self.parameters.len().max(place + 1), None);
                Term { sql: format!("?{number}"), kind: Type::UNKNOWN, untyped: vec![place] }
            }
            other => return unsupported(other),
        })
    }

    fn cast_to_named(&mut self, expr: &Expr, name: &DataType) -> Result<Term> {
        let kind = Type::named(&name.to_string()).ok_or_else(|| Error::Unsupported(format!("the type {name}")))?;
        let term = self.term(expr)?;
        Ok(self.cast(term, kind))
    }

    fn test(&mut self, expr: &Expr, kind: Type, test: &str) -> Result<Term> {
        Ok(boolean(format!("{} {test}", self.term_as(expr, kind)?)))
    }

    fn compare<'a>(
        &mut self,
        operands: impl IntoIterator<Item = &'a Expr>,
        write: impl FnOnce(&[Term]) -> String,
    ) -> Result<Term> {
        let operands = self.terms(operands)?;
        Ok(boolean(write(&self.alike(operands).0)))
    }

    fn operation(&mut self, left: Term, symbol: &str, right: Term) -> Result<Term> {
        let common = common_type([left.kind, right.kind]);
        let (operands, result) = match symbol {
            "AND" | "OR" => (Type::BOOL, Type::BOOL),
            "=" | "<>" | "!=" | "<" | "<=" | ">" | ">=" => (common, Type::BOOL),
            "+" | "-" | "*" | "/" | "%" | "&" | "|" | "<<" | ">>" => (common, common),
            "||" if left.kind.is_array() && right.kind.is_array() => {
                let [left, right] = [left, right].map(|it| self.cast(it, common).sql);
                return Ok(Term::new(format!("pg_array_cat(coalesce({left}, '[]'), {right})"), common));
            }
            "||" if !left.kind.is_array() && !right.kind.is_array() => (Type::TEXT, Type::TEXT),
            "~" | "~*" | "!~" | "!~*" | "~~" | "~~*" | "!~~" | "!~~*" => {
                let pattern = self.cast(right, Type::TEXT).sql;
                let regex = if symbol.contains("~~") { like(&pattern, None) } else { pattern };
                return Ok(self.matching(left, regex, symbol.starts_with('!'), symbol.ends_with('*')));
            }
            _ => return unsupported(format!("{} {symbol} {}", left.kind, right.kind)),
        };
        let [left, right] = [left, right].map(|it| self.cast(it, operands).sql);
        let right = if matches!(symbol, "/" | "%") { format!("pg_divisor({right})") } else { right };
        Ok(Term::new(format!("({left} {symbol} {right})"), result))
    }

    fn matching(&mut self, text: Term, regex: String, negated: bool, ignores_case: bool) -> Term {
        let regex = if ignores_case { format!("'(?i)' || {regex}") } else { regex };
        boolean(format!("{}pg_matches({}, {regex})", not_if(negated), self.cast(text, Type::TEXT).sql))
    }

    /// Translates `left op ANY (right)` if `is_any`, and otherwise `left op ALL (right)`.
    fn quantified(&mut self, left: &Expr, operator: &BinaryOperator, right: &Expr, is_any: bool) -> Result<Term> {
        let left = self.term(left)?;
        let array = if let Expr::Subquery(query) = right { self.array_of(query)? } else { self.term(right)? };
        let kind = if left.kind == Type::UNKNOWN { array.kind.element() } else { left.kind };
        let (array, each) = (self.cast(array, kind.array()).sql, self.new_alias());
        let test = self.operation(left, &symbol(operator), Term::new(format!("{each}.value"), kind.or_text()))?.sql;
        let some = |outcome| format!("EXISTS (SELECT 1 FROM json_each({array}) AS {each} WHERE {test} IS {outcome})");
        let (decided, unknown) = (some(is_any.to_string()), some("NULL".into()));
        Ok(boolean(format!(
            "CASE WHEN {decided} THEN {is_any} WHEN {array} IS NULL OR {unknown} THEN NULL ELSE NOT {is_any} END"
        )))
    }

    fn case(&mut self, operand: Option<&Expr>, branches: &[CaseWhen], otherwise: Option<&Expr>) -> Result<Term> {
        let tests = self.terms(operand.into_iter().chain(branches.iter().map(|it| &it.condition)))?;
        let kind = if operand.is_some() { common_type(tests.iter().map(|it| it.kind)) } else { Type::BOOL };
        let mut tests = tests.into_iter().map(|it| self.cast(it, kind).sql).collect::<Vec<_>>().into_iter();
        let mut sql = format!("CASE {}", operand.and_then(|_| tests.next()).unwrap_or_default());
        let results = self.terms(branches.iter().map(|it| &it.result).chain(otherwise))?;
        let (results, kind) = self.alike(results);
        for result in results {
            sql += &tests.next().map_or(" ELSE ".into(), |test| format!(" WHEN {test} THEN "));
            sql += &result.sql;
        }
        Ok(Term::new(format!("({sql} END)"), kind.or_text()))
    }

    fn one_column(&mut self, query: &Query) -> Result<(String, Type)> {
        let rows = self.query(query)?;
        let [(_, kind)] = rows.columns[..] else { return invalid("the subquery must have one column") };
        Ok((rows.sql, kind.or_text()))
    }

    /// Translates `ARRAY(query)`.
    pub(super) fn array_of(&mut self, query: &Query) -> Result<Term> {
        let (sql, kind) = self.one_column(query)?;
        Ok(Term::new(format!("(SELECT json_group_array(c0) FROM ({sql}))"), kind.array()))
    }
}

/// The regular expression for a pattern of `LIKE`.
fn like(pattern: &str, escape: Option<&str>) -> String {
    format!("pg_like_as_regex({pattern}, {})", escape.unwrap_or(r"'\'"))
}

/// The element at `place`, counted from 1. It is null if there is none.
pub fn element(array: &str, place: &str, kind: Type) -> Term {
    Term::new(format!("(CASE WHEN {place} > 0 THEN {array} ->> ({place} - 1) END)"), kind)
}
