//! From PostgreSQL's SQL to SQLite's, finding each value's PostgreSQL type on the way.
//!
//! The translation is written afresh from the syntax tree. It has none of the client's names: every table, column and
//! function in it is one that was resolved here. So a client cannot reach anything else that SQLite has, and syntax
//! that is not handled here is refused rather than given SQLite's meaning.

mod calls;
mod expressions;
mod relations;

use crate::{
    Category, Column, Error, Result, Table, Type, invalid,
    schema::{self, CATALOG, INFORMATION, SCHEMA},
    unsupported,
};
use sqlparser::{
    ast::{
        self, Distinct, Expr, GroupByExpr, Ident, LimitClause, ObjectName, OrderByExpr, OrderByKind, OrderBySort,
        Query, Select, SelectItem, SelectItemQualifiedWildcardKind, SetExpr, SetOperator, SetQuantifier, TableFactor,
        Visit, Visitor,
    },
    dialect::PostgreSqlDialect,
    parser::Parser,
    tokenizer::{Token, Tokenizer},
};
use std::{collections::BTreeSet, ops::ControlFlow, sync::LazyLock};

/// The deepest nesting of brackets and subqueries. The tools' queries reach about 25.
const MAX_NESTING: usize = 100;
/// The most names, keywords and operators in a query. A chain such as `1 + 1 + 1` is as deep as it is long, and must
/// fit the stack.
const MAX_WORDS: usize = 20_000;
/// The greatest depth of expressions and set operations, where `a + b + c` is two deep.
const MAX_DEPTH: usize = 400;

/// A query of the catalog, ready to run.
pub struct Statement {
    pub columns: Vec<Column>,
    /// The parameters' types, with `None` where the query does not determine one.
    pub parameters: Vec<Option<Type>>,
    pub(crate) sql: String,
    /// The places in the schema of the tables that it reads.
    pub(crate) tables: BTreeSet<usize>,
}

impl Statement {
    /// Parses and translates a query. Returns `None` for a text that is not a query of the catalog alone.
    pub fn prepare(text: &str) -> Result<Option<Self>> {
        let dialect = PostgreSqlDialect {};
        let Ok(mut tokens) = Tokenizer::new(&dialect, text).tokenize() else { return Ok(None) };
        tokens.retain(|it| !matches!(it, Token::Whitespace(_)));
        let is_listed = |it: &Token| {
            matches!(it, Token::Number(..) | Token::SingleQuotedString(_) | Token::Placeholder(_) | Token::Comma)
        };
        if tokens.iter().filter(|it| !is_listed(it)).count() > MAX_WORDS {
            return Ok(None);
        }
        let mut parser = Parser::new(&dialect).with_recursion_limit(MAX_NESTING).with_tokens(tokens);
        let Ok(statements) = parser.parse_statements() else { return Ok(None) };
        let [ast::Statement::Query(query)] = &statements[..] else { return Ok(None) };
        if query.visit(&mut OtherTables::default()).is_break() {
            return Ok(None);
        }
        let mut translator = Translator::default();
        let inner = translator.query(query)?;
        // References leave as the names that they stand for.
        let shown = inner.terms("result").into_iter().map(|(name, term)| {
            let kind = match (term.kind.element().category(), term.kind.is_array()) {
                (Category::Reference, true) => Type::TEXT_ARRAY,
                (Category::Reference | Category::Other, _) => Type::TEXT,
                _ if term.kind == Type::NUMERIC => Type::FLOAT8,
                _ => term.kind.or_text(),
            };
            (Column { name, kind, is_nullable: true }, translator.cast(term, kind).sql)
        });
        let (columns, values): (_, Vec<_>) = shown.unzip();
        let sql = format!("SELECT {} FROM ({}) AS result", values.join(", "), inner.sql);
        Ok(Some(Self { columns, parameters: translator.parameters, sql, tables: translator.tables }))
    }
}

/// The views of the schema, with their columns.
pub static VIEWS: LazyLock<Vec<Table>> = LazyLock::new(|| {
    let describe = |view: &schema::View| {
        let columns = Translator::default().query(&view.query).expect("the schema's views translate").columns;
        let columns = columns.into_iter().map(|(name, kind)| Column { name, kind: kind.or_text(), is_nullable: true });
        Table {
            schema: view.schema.clone(),
            name: view.name.clone(),
            columns: columns.collect(),
            kind: crate::TableKind::View,
            definition: None,
        }
    };
    SCHEMA.views.iter().map(describe).collect()
});

/// A visitor that stops at the first table that is neither the catalog's nor defined by a `WITH`.
#[derive(Default)]
struct OtherTables {
    defined: BTreeSet<String>,
}

impl Visitor for OtherTables {
    type Break = ();

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<()> {
        self.defined.extend(query.with.iter().flat_map(|it| &it.cte_tables).map(|it| folded(&it.alias.name)));
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, factor: &TableFactor) -> ControlFlow<()> {
        let TableFactor::Table { name, args: None, .. } = factor else { return ControlFlow::Continue(()) };
        let is_known = match &name_parts(name)[..] {
            [.., schema, _] => [CATALOG, INFORMATION].contains(&schema.as_str()),
            [name] => {
                self.defined.contains(name)
                    || SCHEMA.table(CATALOG, name).is_some()
                    || SCHEMA.view(CATALOG, name).is_some()
            }
            [] => false,
        };
        if is_known { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    }
}

/// A name without quotes is read in lower case.
pub fn folded(name: &Ident) -> String {
    if name.quote_style.is_some() { name.value.clone() } else { name.value.to_ascii_lowercase() }
}

pub fn name_parts(name: &ObjectName) -> Vec<String> {
    name.0.iter().filter_map(|part| part.as_ident()).map(folded).collect()
}

impl Type {
    /// A literal whose place does not give it a type is text.
    fn or_text(self) -> Self {
        if self == Self::UNKNOWN { Self::TEXT } else { self }
    }
}

/// A translated expression. It can be an operand as it is, without further brackets.
#[derive(Clone)]
struct Term {
    sql: String,
    kind: Type,
    /// The parameters without a type that this term is, or has as its elements. A cast of it gives them one.
    untyped: Vec<usize>,
}

impl Term {
    fn new(sql: impl Into<String>, kind: Type) -> Self {
        Self { sql: sql.into(), kind, untyped: Vec::new() }
    }
}

/// A translated query, whose columns are called `c0`, `c1` and so on.
#[derive(Clone)]
struct Rows {
    sql: String,
    columns: Vec<(String, Type)>,
}

impl Rows {
    /// The query's columns as terms, for use where the query has the alias `alias`.
    fn terms(&self, alias: &str) -> Vec<(String, Term)> {
        let term = |(place, (name, kind)): (usize, &(String, Type))| {
            (name.clone(), Term::new(format!("{alias}.c{place}"), *kind))
        };
        self.columns.iter().enumerate().map(term).collect()
    }
}

/// One item of a `FROM`, under the name that the client knows it by.
struct Relation {
    name: String,
    columns: Vec<(String, Term)>,
}

/// What one `SELECT` has in view.
#[derive(Default)]
struct Scope {
    relations: Vec<Relation>,
    /// The arrays that the functions in its list of columns return as sets, and the alias of their common index.
    sets: Vec<String>,
    set_index: String,
}

#[derive(Default)]
struct Translator {
    /// The scopes of the enclosing `SELECT`s, the innermost last.
    scopes: Vec<Scope>,
    /// What each `WITH` in force defines. Here the `sql` of the rows is only a name.
    defined: Vec<(String, Rows)>,
    parameters: Vec<Option<Type>>,
    tables: BTreeSet<usize>,
    aliases: usize,
    depth: usize,
}

impl Translator {
    fn new_alias(&mut self) -> String {
        self.aliases += 1;
        format!("t{}", self.aliases)
    }

    /// Translates a part of an expression or of a set operation.
    fn deeper<T>(&mut self, translate: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.depth += 1;
        let translated = if self.depth > MAX_DEPTH { Err(Error::TooLarge) } else { translate(self) };
        self.depth -= 1;
        translated
    }

    fn scope(&mut self) -> Result<&mut Scope> {
        self.scopes.last_mut().ok_or_else(|| Error::Unsupported("a function that returns a set, in this place,".into()))
    }

    fn query(&mut self, query: &Query) -> Result<Rows> {
        let outer = self.defined.len();
        let with = query.with.as_ref().map(|it| self.with(it)).transpose()?.unwrap_or_default();
        let order = match query.order_by.as_ref().map(|it| &it.kind) {
            Some(OrderByKind::Expressions(keys)) => &keys[..],
            Some(OrderByKind::All(_)) => return unsupported("ORDER BY ALL"),
            None => &[],
        };
        let Rows { sql, columns } = match &*query.body {
            SetExpr::Select(select) => self.select(select, order)?,
            body => {
                let Rows { sql, columns } = self.body(body, &mut |_, _| {})?;
                Rows { sql: sql + &self.order_by(order, &columns)?, columns }
            }
        };
        let limit = self.limit(query)?;
        self.defined.truncate(outer);
        Ok(Rows { sql: format!("{with}{sql}{limit}"), columns })
    }

    fn with(&mut self, with: &ast::With) -> Result<String> {
        let mut definitions = Vec::new();
        for ast::Cte { alias, query, .. } in &with.cte_tables {
            let name = self.new_alias();
            let mut define = |translator: &mut Self, rows: &Rows| {
                let columns = relations::renamed(rows.columns.clone(), Some(alias));
                translator.defined.push((folded(&alias.name), Rows { sql: name.clone(), columns }));
            };
            let is_bare = query.with.is_none() && query.order_by.is_none() && query.limit_clause.is_none();
            let rows = match &*query.body {
                // The left side gives the types, and the right side may then refer to the whole.
                body @ SetExpr::SetOperation { .. } if with.recursive && is_bare => self.body(body, &mut define)?,
                _ => self.query(query)?,
            };
            define(self, &rows);
            definitions.push(format!("{name} AS ({})", rows.sql));
        }
        Ok(format!("WITH RECURSIVE {} ", definitions.join(", ")))
    }

    /// `after_left` is called between the two sides of a set operation.
    fn body(&mut self, body: &SetExpr, after_left: &mut dyn FnMut(&mut Self, &Rows)) -> Result<Rows> {
        let nested = |rows: Rows| Rows { sql: format!("SELECT * FROM ({})", rows.sql), ..rows };
        match body {
            SetExpr::Select(select) => self.select(select, &[]),
            SetExpr::Query(query) => self.query(query).map(nested),
            SetExpr::Values(values) => self.values(values).map(nested),
            SetExpr::SetOperation { left, op, set_quantifier, right } => {
                let operator = match (op, set_quantifier) {
                    (SetOperator::Union, SetQuantifier::All) => "UNION ALL".to_owned(),
                    (_, SetQuantifier::None | SetQuantifier::Distinct) => op.to_string(),
                    _ => return unsupported(format!("{op} {set_quantifier}")),
                };
                let mut left = self.deeper(|it| it.body(left, &mut |_, _| {}))?;
                after_left(self, &left);
                // SQLite gives `INTERSECT` no precedence over `UNION`.
                let needs_brackets = matches!(**right, SetExpr::SetOperation { .. });
                let right = self.body(right, &mut |_, _| {}).map(|it| if needs_brackets { nested(it) } else { it })?;
                for ((_, kind), (_, other)) in left.columns.iter_mut().zip(&right.columns) {
                    *kind = expressions::common_type([*kind, *other]);
                }
                Ok(Rows { sql: format!("{} {operator} {}", left.sql, right.sql), ..left })
            }
            _ => unsupported("a statement that writes"),
        }
    }

    fn values(&mut self, values: &ast::Values) -> Result<Rows> {
        let rows = values.rows.iter().map(|row| self.terms(&row.content)).collect::<Result<Vec<_>>>()?;
        let column = |place: usize| {
            let kinds = rows.iter().filter_map(|row| Some(row.get(place)?.kind));
            (format!("column{}", place + 1), expressions::common_type(kinds))
        };
        let columns: Vec<_> = (0..rows.first().map_or(0, Vec::len)).map(column).collect();
        let named: Vec<_> =
            columns.iter().enumerate().map(|(place, (name, _))| format!("{name} AS c{place}")).collect();
        let rows: Vec<_> = rows.iter().map(|row| format!("({})", listed(row))).collect();
        Ok(Rows { sql: format!("SELECT {} FROM (VALUES {})", named.join(", "), rows.join(", ")), columns })
    }

    fn select(&mut self, select: &Select, order: &[OrderByExpr]) -> Result<Rows> {
        let GroupByExpr::Expressions(groups, _) = &select.group_by else { return unsupported("GROUP BY ALL") };
        if select.into.is_some() || select.qualify.is_some() || select.top.is_some() {
            return unsupported("INTO, QUALIFY or TOP");
        }
        let distinct = match select.distinct {
            None | Some(Distinct::All) => "",
            Some(Distinct::Distinct) => "DISTINCT ",
            Some(Distinct::On(_)) => return unsupported("DISTINCT ON"),
        };
        let set_index = self.new_alias();
        self.scopes.push(Scope { set_index, ..Scope::default() });
        let mut from = select.from.iter().map(|it| self.joined(it)).collect::<Result<Vec<_>>>()?;
        let mut outputs = Vec::new();
        for item in &select.projection {
            outputs.extend(self.select_item(item)?);
        }
        from.extend(self.scope()?.set_indexes());
        let columns: Vec<_> = outputs.iter().map(|(name, term)| (name.clone(), term.kind)).collect();
        let outputs: Vec<_> =
            outputs.iter().enumerate().map(|(place, (_, it))| format!("{} AS c{place}", it.sql)).collect();

        let mut sql = format!("SELECT {distinct}{}{}", outputs.join(", "), clause(" FROM ", &from));
        sql += &self.condition(" WHERE ", select.selection.as_ref())?;
        // Unlike `ORDER BY`, `GROUP BY` prefers a column of the input to one of the result with the same name.
        let mut group = |key| self.term(key).map(|it| it.sql).or_else(|why| result_column(key, &columns).ok_or(why));
        sql += &clause(" GROUP BY ", &groups.iter().map(&mut group).collect::<Result<Vec<_>>>()?);
        sql += &self.condition(" HAVING ", select.having.as_ref())?;
        sql += &self.order_by(order, &columns)?;
        self.scopes.pop();
        Ok(Rows { sql, columns })
    }

    fn select_item(&mut self, item: &SelectItem) -> Result<Vec<(String, Term)>> {
        let relation = match item {
            SelectItem::UnnamedExpr(expr) => return Ok(vec![(default_name(expr), self.term(expr)?)]),
            SelectItem::ExprWithAlias { expr, alias } => return Ok(vec![(folded(alias), self.term(expr)?)]),
            SelectItem::Wildcard(_) => None,
            SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(name), _) => {
                name_parts(name).pop()
            }
            other => return unsupported(other),
        };
        let named = self.scope()?.relations.iter().filter(|it| relation.as_ref().is_none_or(|name| *name == it.name));
        let columns: Vec<_> = named.flat_map(|it| it.columns.clone()).collect();
        if columns.is_empty() { invalid(format!("{item} names no columns")) } else { Ok(columns) }
    }

    /// Translates a condition and puts `keyword` before it. The result is empty if there is no condition.
    fn condition(&mut self, keyword: &str, condition: Option<&Expr>) -> Result<String> {
        condition.map_or(Ok(String::new()), |it| Ok(format!("{keyword}{}", self.term_as(it, Type::BOOL)?)))
    }

    fn order_by(&mut self, keys: &[OrderByExpr], result: &[(String, Type)]) -> Result<String> {
        let mut translate = |OrderByExpr { expr, options, .. }: &OrderByExpr| {
            let key = result_column(expr, result).map_or_else(|| self.term(expr).map(|it| it.sql), Ok)?;
            let descends = match &options.sort {
                Some(OrderBySort::Using(_)) => return unsupported("ORDER BY with USING"),
                sort => matches!(sort, Some(OrderBySort::Desc)),
            };
            let nulls = if options.nulls_first.unwrap_or(descends) { "FIRST" } else { "LAST" };
            Ok(format!("{key} {} NULLS {nulls}", if descends { "DESC" } else { "ASC" }))
        };
        Ok(clause(" ORDER BY ", &keys.iter().map(&mut translate).collect::<Result<Vec<_>>>()?))
    }

    fn limit(&mut self, query: &Query) -> Result<String> {
        let (limit, offset) = match (&query.limit_clause, &query.fetch) {
            (None, None) => return Ok(String::new()),
            (Some(LimitClause::LimitOffset { limit, offset, .. }), None) => {
                (limit, offset.as_ref().map(|it| &it.value))
            }
            _ => return unsupported("this kind of limit"),
        };
        let mut count = |count: Option<&Expr>| count.map_or(Ok("NULL".into()), |it| self.term_as(it, Type::INT8));
        Ok(format!(" LIMIT coalesce({}, -1) OFFSET coalesce({}, 0)", count(limit.as_ref())?, count(offset)?))
    }
}

/// Joins the items with commas after `keyword`. The result is empty if there are no items.
fn clause(keyword: &str, items: &[String]) -> String {
    if items.is_empty() { String::new() } else { format!("{keyword}{}", items.join(", ")) }
}

fn listed(terms: &[Term]) -> String {
    terms.iter().map(|it| it.sql.as_str()).collect::<Vec<_>>().join(", ")
}

/// The number of the result's column that `key` names.
fn result_column(key: &Expr, result: &[(String, Type)]) -> Option<String> {
    let Expr::Identifier(name) = key else { return None };
    result.iter().position(|(it, _)| *it == folded(name)).map(|place| (place + 1).to_string())
}

/// What PostgreSQL calls a column that has no alias.
fn default_name(expr: &Expr) -> String {
    let name = match expr {
        Expr::Identifier(name) => Some(folded(name)),
        Expr::CompoundIdentifier(names) => names.last().map(folded),
        Expr::Function(function) => name_parts(&function.name).pop(),
        Expr::Cast { expr, .. } | Expr::Nested(expr) | Expr::Collate { expr, .. } => Some(default_name(expr)),
        Expr::Case { else_result: Some(otherwise), .. } => Some(default_name(otherwise)),
        Expr::Subquery(query) => match query.body.as_select().and_then(|it| it.projection.first()) {
            Some(SelectItem::UnnamedExpr(expr)) => Some(default_name(expr)),
            Some(SelectItem::ExprWithAlias { alias, .. }) => Some(folded(alias)),
            _ => None,
        },
        Expr::Exists { .. } => Some("exists".into()),
        _ => None,
    };
    name.unwrap_or_else(|| "?column?".into())
}
