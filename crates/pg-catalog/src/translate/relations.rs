//! The items of a `FROM`, and the columns that they bring into view.

use super::{Relation, Rows, Scope, Term, Translator, calls, folded, name_parts};
use crate::{
    Result, Type, invalid,
    schema::{self, SCHEMA},
    unsupported,
};
use sqlparser::ast::{
    Expr, JoinConstraint, JoinOperator, ObjectName, TableAlias, TableFactor, TableFunctionArgs, TableWithJoins,
};

/// The columns under the names that `alias` gives to the first of them.
pub fn renamed<T>(mut columns: Vec<(String, T)>, alias: Option<&TableAlias>) -> Vec<(String, T)> {
    for ((name, _), new) in columns.iter_mut().zip(alias.iter().flat_map(|it| &it.columns)) {
        *name = folded(&new.name);
    }
    columns
}

/// The condition for a column of `USING`. Only the left side's column stays in view.
fn merge_column(name: &str, left: &[Relation], right: &mut [Relation]) -> Result<String> {
    let kept: Vec<_> = left.iter().flat_map(|it| &it.columns).filter(|(it, _)| it == name).collect();
    let merged: Vec<_> = right.iter_mut().flat_map(|it| it.columns.extract_if(.., |(it, _)| it == name)).collect();
    match (&kept[..], &merged[..]) {
        ([(_, left)], [(_, right)]) => Ok(format!("{} = {}", left.sql, right.sql)),
        _ => invalid(format!("each side of the join must have one column {name}")),
    }
}

impl Scope {
    /// The item of `FROM` that repeats each row once for each element of the longest of its sets, if it has any.
    pub fn set_indexes(&self) -> Option<String> {
        let lengths: String = self.sets.iter().map(|it| format!(", coalesce(json_array_length({it}), 0)")).collect();
        (!lengths.is_empty()).then(|| format!("json_each(pg_series(1, max(0{lengths}))) AS {}", self.set_index))
    }
}

impl Translator {
    pub(super) fn joined(&mut self, from: &TableWithJoins) -> Result<String> {
        use JoinOperator::*;
        let first = self.scope()?.relations.len();
        let mut sql = self.relation(&from.relation)?;
        for join in &from.joins {
            let (kind, constraint) = match &join.join_operator {
                Join(constraint) | Inner(constraint) | CrossJoin(constraint) => ("JOIN", constraint),
                Left(constraint) | LeftOuter(constraint) => ("LEFT JOIN", constraint),
                Right(constraint) | RightOuter(constraint) => ("RIGHT JOIN", constraint),
                FullOuter(constraint) => ("FULL JOIN", constraint),
                _ => return unsupported("this kind of join"),
            };
            let first_right = self.scope()?.relations.len();
            let right = self.relation(&join.relation)?;
            let condition = match constraint {
                JoinConstraint::On(condition) => self.condition(" ON ", Some(condition))?,
                JoinConstraint::None => String::new(),
                JoinConstraint::Using(names) if matches!(kind, "JOIN" | "LEFT JOIN") => {
                    let (left, right) = self.scope()?.relations[first..].split_at_mut(first_right - first);
                    let pairs = names.iter().map(|name| merge_column(&schema::qualified(name).1, left, right));
                    format!(" ON {}", pairs.collect::<Result<Vec<_>>>()?.join(" AND "))
                }
                JoinConstraint::Using(_) | JoinConstraint::Natural => return unsupported("this join without ON"),
            };
            sql += &format!(" {kind} {right}{condition}");
        }
        Ok(sql)
    }

    fn relation(&mut self, factor: &TableFactor) -> Result<String> {
        let (rows, name, alias) = match factor {
            TableFactor::Table { name, alias, args, with_ordinality, .. } => match args {
                Some(TableFunctionArgs { args, .. }) if !args.is_empty() => {
                    return self.function_rows(
                        &schema::qualified(name).1,
                        &calls::plain(args)?,
                        alias,
                        *with_ordinality,
                    );
                }
                _ => (self.named_rows(name)?, schema::qualified(name).1, alias),
            },
            TableFactor::Function { name, args, with_ordinality, alias, .. } => {
                return self.function_rows(&schema::qualified(name).1, &calls::plain(args)?, alias, *with_ordinality);
            }
            TableFactor::UNNEST { alias, array_exprs, with_ordinality, .. } => {
                return self.function_rows("unnest", &Vec::from_iter(array_exprs), alias, *with_ordinality);
            }
            TableFactor::Derived { subquery, alias, .. } => {
                // SQLite has no `LATERAL`, so the subquery cannot see the items beside it.
                let beside = std::mem::take(&mut self.scope()?.relations);
                let rows = self.query(subquery)?;
                self.scope()?.relations = beside;
                (Rows { sql: format!("({})", rows.sql), ..rows }, String::new(), alias)
            }
            TableFactor::NestedJoin { table_with_joins, alias: None } => {
                return Ok(format!("({})", self.joined(table_with_joins)?));
            }
            other => return unsupported(other),
        };
        let own_alias = self.new_alias();
        self.bring_into_view(name, rows.terms(&own_alias), alias.as_ref())?;
        Ok(format!("{} AS {own_alias}", rows.sql))
    }

    fn bring_into_view(
        &mut self,
        name: String,
        columns: Vec<(String, Term)>,
        alias: Option<&TableAlias>,
    ) -> Result<()> {
        let name = alias.map_or(name, |it| folded(&it.name));
        self.scope()?.relations.push(Relation { name, columns: renamed(columns, alias) });
        Ok(())
    }

    /// Resolves the name of a `WITH` query, a table or a view. The `sql` of the result can follow `FROM`.
    fn named_rows(&mut self, written: &ObjectName) -> Result<Rows> {
        if let Some((_, rows)) = self.defined.iter().rfind(|(it, _)| name_parts(written) == [it.as_str()]) {
            return Ok(rows.clone());
        }
        let (schema, name) = schema::qualified(written);
        if let Some(place) = SCHEMA.table(&schema, &name) {
            self.tables.insert(place);
            let columns = SCHEMA.tables[place].table.columns.iter().map(|it| (it.name.clone(), it.kind)).collect();
            return Ok(Rows { sql: format!("table{place}"), columns });
        }
        let Some(view) = SCHEMA.view(&schema, &name) else { return unsupported(format!("the table {schema}.{name}")) };
        // The names in a view do not refer to anything of the query that uses it.
        let outer = (std::mem::take(&mut self.scopes), std::mem::take(&mut self.defined));
        let Rows { sql, columns } = self.query(&view.query)?;
        (self.scopes, self.defined) = outer;
        let columns = columns.into_iter().map(|(name, kind)| (name, kind.or_text())).collect();
        Ok(Rows { sql: format!("({sql})"), columns })
    }

    /// A function in `FROM`. One that does not return a set gives one row.
    fn function_rows(
        &mut self,
        name: &str,
        arguments: &[&Expr],
        alias: &Option<TableAlias>,
        with_ordinality: bool,
    ) -> Result<String> {
        let (own_alias, arguments) = (self.new_alias(), self.terms(arguments.iter().copied())?);
        let (array, kind) = match self.set_as_array(name, &arguments)? {
            Some(set) => (set.sql, set.kind.element()),
            None => self.call_by_name(name, arguments).map(|it| (format!("json_array({})", it.sql), it.kind))?,
        };
        let column = alias.as_ref().map_or(name.to_owned(), |it| folded(&it.name));
        let mut columns = vec![(column, Term::new(format!("{own_alias}.value"), kind))];
        if with_ordinality {
            columns.push(("ordinality".into(), Term::new(format!("({own_alias}.key + 1)"), Type::INT8)));
        }
        self.bring_into_view(name.into(), columns, alias.as_ref())?;
        Ok(format!("json_each({array}) AS {own_alias}"))
    }

    /// Resolves a column. The last of `names` is the column's name, and the one before it, if any, is its relation's.
    pub(super) fn column(&self, names: &[String]) -> Result<Option<Term>> {
        let (column, relation) = (names.last(), names.iter().nth_back(1));
        for scope in self.scopes.iter().rev() {
            let relations = scope.relations.iter().filter(|it| relation.is_none_or(|name| *name == it.name));
            let mut found = relations.flat_map(|it| &it.columns).filter(|(name, _)| Some(name) == column);
            match (found.next(), found.next()) {
                (Some((_, term)), None) => return Ok(Some(term.clone())),
                (Some(_), Some(_)) => return invalid(format!("the column {} is ambiguous", names.join("."))),
                (None, _) => {}
            }
        }
        Ok(None)
    }
}
