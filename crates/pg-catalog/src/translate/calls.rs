//! Calls of functions: plain ones, aggregates, and those that return sets.

use super::{Term, Translator, clause, expressions, listed};
use crate::{
    Error, Result, Type,
    functions::{self, ANY, Body},
    invalid, schema, unsupported,
};
use sqlparser::ast::{
    DuplicateTreatment, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArgumentClause, FunctionArguments,
    WindowSpec, WindowType,
};

/// The expressions among a call's arguments. The `*` of `count(*)` is left out.
pub fn plain(arguments: &[FunctionArg]) -> Result<Vec<&Expr>> {
    let expressions = arguments.iter().filter_map(|argument| match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => Some(Ok(expr)),
        FunctionArg::Unnamed(FunctionArgExpr::Wildcard) => None,
        other => Some(unsupported(other)),
    });
    expressions.collect()
}

/// What a call of an aggregate or a window function has beside its arguments, translated.
#[derive(Default)]
struct Modifiers {
    distinct: &'static str,
    order: String,
    filter_and_window: String,
}

impl Translator {
    pub(super) fn call(&mut self, function: &Function) -> Result<Term> {
        let (name, mut modifiers) = (schema::qualified(&function.name).1, Modifiers::default());
        let list = match &function.args {
            FunctionArguments::None => return self.call_on(&name, []),
            FunctionArguments::Subquery(query) if name == "array" => return self.array_of(query),
            FunctionArguments::List(list) if function.within_group.is_empty() => list,
            _ => return unsupported(function),
        };
        let arguments = self.terms(plain(&list.args)?)?;
        if let Some(set) = self.set_as_array(&name, &arguments)? {
            let scope = self.scope()?;
            scope.sets.push(set.sql.clone());
            return Ok(expressions::element(&set.sql, &format!("{}.value", scope.set_index), set.kind.element()));
        }
        if list.duplicate_treatment == Some(DuplicateTreatment::Distinct) {
            modifiers.distinct = "DISTINCT ";
        }
        for clause in &list.clauses {
            let FunctionArgumentClause::OrderBy(keys) = clause else { return unsupported(clause) };
            modifiers.order = self.order_by(keys, &[])?;
        }
        if let Some(filter) = &function.filter {
            modifiers.filter_and_window = format!(" FILTER (WHERE {})", self.term_as(filter, Type::BOOL)?);
        }
        if let Some(window) = &function.over {
            modifiers.filter_and_window += &self.window(window)?;
        }
        self.apply(&name, arguments, &modifiers)
    }

    pub(super) fn call_on<'a>(&mut self, name: &str, arguments: impl IntoIterator<Item = &'a Expr>) -> Result<Term> {
        let arguments = self.terms(arguments)?;
        self.call_by_name(name, arguments)
    }

    pub(super) fn call_by_name(&mut self, name: &str, arguments: Vec<Term>) -> Result<Term> {
        self.apply(name, arguments, &Modifiers::default())
    }

    fn window(&mut self, window: &WindowType) -> Result<String> {
        let WindowType::WindowSpec(WindowSpec { window_name: None, partition_by, order_by, window_frame: None }) =
            window
        else {
            return unsupported("a window with a name or a frame");
        };
        let partition: Vec<_> = self.terms(partition_by)?.into_iter().map(|it| it.sql).collect();
        Ok(format!(" OVER ({}{})", clause("PARTITION BY ", &partition), self.order_by(order_by, &[])?))
    }

    fn apply(&mut self, name: &str, arguments: Vec<Term>, modifiers: &Modifiers) -> Result<Term> {
        if let "coalesce" | "nullif" = name {
            let (arguments, kind) = self.alike(arguments);
            let padding = if name == "coalesce" { ", NULL" } else { "" };
            return Ok(Term::new(format!("{name}({}{padding})", listed(&arguments)), kind.or_text()));
        }
        let function = functions::all().find(|it| it.is_called(name));
        let function = function.ok_or_else(|| Error::Unsupported(format!("the function {name}")))?;
        let first = arguments.first().map_or(Type::TEXT, |it| it.kind.or_text());
        let kind = match (name, function.result) {
            ("array_agg", _) => first.array(),
            ("sum", _) => expressions::common_type([Type::INT8, first]),
            (_, ANY) => first,
            (_, fixed) => fixed,
        };
        let cast = |(place, argument)| self.cast(argument, function.parameter(place));
        let arguments: Vec<_> = arguments.into_iter().enumerate().map(cast).collect();
        let all = format!("{}{}{}", modifiers.distinct, listed(&arguments), modifiers.order);
        let form = match function.body {
            Body::Native(_) => return Ok(Term::new(format!("{}({all})", function.native_name()), kind)),
            Body::Sql(form) => form,
        };
        // The placeholders are replaced in one pass, since an argument may contain a dollar sign of its own.
        let mut pieces = form.split('$');
        let mut sql = pieces.next().unwrap_or_default().to_owned();
        for (mark, rest) in pieces.map(|piece| piece.split_at(1)) {
            sql += match (mark, mark.parse().ok().and_then(|number: usize| arguments.get(number - 1))) {
                ("*", _) => &all,
                ("#", _) => &modifiers.filter_and_window,
                (_, Some(argument)) => &argument.sql,
                (_, None) => return invalid(format!("{name} needs more arguments")),
            };
            sql += rest;
        }
        Ok(Term::new(sql, kind))
    }

    /// If the function returns a set, that set as an array.
    pub(super) fn set_as_array(&mut self, name: &str, arguments: &[Term]) -> Result<Option<Term>> {
        Ok(Some(match (name, arguments) {
            ("generate_series", _) => {
                Term { kind: Type::INT4.array(), ..self.call_by_name("series", arguments.to_vec())? }
            }
            ("unnest", [array]) if array.kind.is_array() => array.clone(),
            ("generate_subscripts", [array, dimension]) if array.kind.is_array() => {
                self.cast(dimension.clone(), Type::INT4);
                Term::new(format!("pg_series(1, json_array_length({}))", array.sql), Type::INT4.array())
            }
            ("_pg_expandarray", [array]) if array.kind.is_array() => Term::new(
                format!("(SELECT json_group_array(json_array(value, key + 1)) FROM json_each({}))", array.sql),
                Type::RECORD.array(),
            ),
            _ => return Ok(None),
        }))
    }
}
