//! Translates the native queries that aggregate: `timeseries`, `topN` and `groupBy`.

use super::{
    Result, Table, Translation, Tree, check_sql, check_wrappings,
    filter::{Filter, is_numeric},
    flag, invalid, name_bytes, object,
    parts::{Clock, Outputs, PostAggregator, Scope, Term, place, spelled_out, type_name},
    unsupported,
};
use baton_types::{ColumnType, TableSpec};
use serde::Deserialize;
use serde_json::{Value as Json, json};
use std::cell::Cell;

/// A `SELECT` of the bucket if there is one, the dimensions, the aggregates, and what is computed from those.
struct Select<'a> {
    scope: Scope<'a>,
    outputs: Outputs,
    dimensions: usize,
    /// The bytes of SQL that have been copied by inlining outputs where they are used.
    repeated: Cell<usize>,
}

impl<'a> Select<'a> {
    fn new(scope: Scope<'a>, dimensions: &[Json], aggregations: &[Json], post: &[PostAggregator]) -> Result<Self> {
        if dimensions.len() + aggregations.len() + post.len() > TableSpec::MAX_COLUMNS {
            return Err(invalid(format!("a result has at most {} columns", TableSpec::MAX_COLUMNS)));
        }
        let keys = dimensions.iter().map(|it| scope.table.dimension(it));
        let mut outputs: Outputs =
            keys.chain(aggregations.iter().map(|it| scope.table.aggregator(it))).collect::<Result<_>>()?;
        let mut bytes = 0;
        for post in post {
            let (name, term) =
                (post.name.clone().ok_or_else(|| invalid("a post-aggregator needs a name"))?, post.term(&outputs)?);
            bytes += term.sql.len();
            check_sql(bytes)?;
            outputs.push((name, term));
        }
        let repeated = outputs.iter().enumerate().find(|(i, (name, _))| place(&outputs, name) != Ok(*i));
        match repeated {
            Some((_, (name, _))) => Err(invalid(format!("the name {name:?} is used twice"))),
            None => Ok(Self { scope, outputs, dimensions: dimensions.len(), repeated: Cell::new(0) }),
        }
    }

    fn names(&self) -> Vec<String> {
        self.outputs.iter().map(|(name, _)| name.clone()).collect()
    }

    fn find(&self, name: &str) -> Result<Term> {
        let term = &self.outputs[place(&self.outputs, name)?].1;
        self.repeated.update(|bytes| bytes + term.sql.len());
        check_sql(self.repeated.get()).map(|()| term.clone())
    }

    /// The select list. It ends with `COUNT(*)`, so that the query always aggregates and an empty bucket can be
    /// recognised.
    fn columns(&self) -> String {
        self.outputs.iter().map(|(_, term)| format!("{}, ", term.sql)).collect::<String>() + "COUNT(*)"
    }

    /// The whole statement, ordered by time, then by `order`, then by the dimensions.
    fn sql(&self, having: &str, order: Vec<String>, limit: &str) -> String {
        let Scope { floor, rows, .. } = &self.scope;
        let dimensions = || self.outputs[..self.dimensions].iter().map(|(_, term)| term.sql.clone());
        let clause = |words, items: Vec<String>| {
            if items.is_empty() { String::new() } else { format!("{words} {}", items.join(", ")) }
        };
        let groups = clause("GROUP BY", floor.iter().cloned().chain(dimensions()).collect());
        let by_time = floor.iter().cloned();
        let order = clause("ORDER BY", by_time.chain(order).chain(dimensions()).collect());
        let floor = floor.as_ref().map_or(String::new(), |floor| format!("{floor}, "));
        format!("SELECT {floor}{} {rows} {groups} {having} {order} {limit}", self.columns())
    }
}

fn directed(sql: &str, descending: bool) -> String {
    format!("{sql} {}", if descending { "DESC" } else { "ASC" })
}

/// The keys that sort a dimension in one of Druid's orderings. In the numeric one, strings that are no numbers are less
/// than all numbers, and the text decides between those that have the same double.
fn sort_keys(dimension: &Term, ordering: Option<&str>) -> Result<Vec<String>> {
    let text = dimension.to(ColumnType::String).sql;
    Ok(match is_numeric(ordering)? {
        true if dimension.kind == ColumnType::String => vec![dimension.number().sql, text],
        true => vec![dimension.number().sql],
        false => vec![text],
    })
}

fn is_empty(row: &[Json]) -> bool {
    row.last().is_some_and(|count| *count == 0)
}

/// Groups rows that are ordered by time into one result for each bucket, with at most `max_items` rows in each.
pub fn by_bucket(clock: &Clock, rows: Table, max_items: usize, item: impl Fn(Vec<Json>) -> Json) -> Json {
    let mut buckets: Vec<(Json, Vec<Json>)> = Vec::new();
    for mut row in rows {
        let stamp = clock.stamp(&mut row).1;
        match buckets.last_mut() {
            Some((last, items)) if *last == stamp => items.extend((items.len() < max_items).then(|| item(row))),
            _ => buckets.push((stamp, vec![item(row)])),
        }
    }
    if buckets.is_empty() && clock.grain.is_none() {
        buckets.push((clock.stamp(&mut Vec::new()).1, Vec::new()));
    }
    buckets.into_iter().map(|(stamp, items)| json!({"timestamp": stamp, "result": items})).collect()
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct Timeseries {
    #[serde(default)]
    aggregations: Vec<Json>,
    #[serde(default)]
    post_aggregations: Vec<PostAggregator>,
    #[serde(default)]
    descending: Json,
    limit: Option<usize>,
}

impl Timeseries {
    pub fn translate(&self, scope: Scope, skip_empty: bool) -> Result<Translation> {
        let select = Select::new(scope, &[], &self.aggregations, &self.post_aggregations)?;
        let descending = flag("descending", &self.descending)?.unwrap_or(false);
        let (names, clock, limit) = (select.names(), select.scope.clock.clone(), self.limit.filter(|it| *it > 0));
        let mut statements = vec![select.sql("", Vec::new(), "")];
        if clock.grain.is_some() && !skip_empty {
            statements.push(format!("SELECT {} {} AND false", select.columns(), select.scope.rows));
        }
        let (name_bytes, fills_gaps) = (name_bytes(&names), statements.len() > 1);
        let reply = move |mut results: Vec<Table>, tree: &mut Tree| {
            let (rows, mut series) = (results.remove(0), Vec::<(i64, Vec<Json>)>::new());
            let filler = clock.grain.as_ref().zip(results.first().and_then(|rows| rows.first()));
            for mut row in rows.into_iter().filter(|row| !(skip_empty && is_empty(row))) {
                let at = clock.stamp(&mut row).0;
                if let (Some((grain, empty)), Some(&(last, _))) = (filler, series.last())
                    && grain.bucket(last).to < at
                {
                    tree.out.check_wanted()?;
                    for gap in clock
                        .intervals
                        .intersect(&baton_types::Interval::new(grain.bucket(last).to, at).into())
                        .widen(grain)
                        .iter()
                    {
                        let starts = std::iter::successors(Some(gap.from), |start| Some(grain.bucket(*start).to));
                        for start in starts.take_while(|start| *start < gap.to) {
                            tree.add(1, empty.len(), 0)?;
                            series.push((start, empty.clone()));
                        }
                    }
                }
                series.push((at, row));
            }
            if descending {
                series.reverse();
            }
            let entry = |(at, row)| json!({"timestamp": clock.show(at), "result": object(&names, row)});
            Ok(series.into_iter().take(limit.unwrap_or(usize::MAX)).map(entry).collect())
        };
        Ok(Translation { statements, name_bytes, fills_gaps, reply: Box::new(reply) })
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct TopN {
    dimension: Json,
    threshold: std::num::NonZeroU32,
    metric: Json,
    #[serde(default)]
    aggregations: Vec<Json>,
    #[serde(default)]
    post_aggregations: Vec<PostAggregator>,
}

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "camelCase", deny_unknown_fields)]
enum Metric {
    Numeric {
        metric: String,
    },
    Inverted {
        metric: Json,
    },
    #[serde(alias = "lexicographic")]
    Dimension {
        ordering: Option<String>,
    },
}

impl TopN {
    /// Returns the keys to sort by. The order is reversed if `is_inverted`.
    fn order(metric: &Json, select: &Select, is_inverted: bool) -> Result<Vec<String>> {
        check_wrappings(metric, "metric")?;
        Ok(match spelled_out(metric, "numeric", "metric")? {
            Metric::Numeric { metric } => vec![directed(&select.find(&metric)?.sql, !is_inverted) + " NULLS LAST"],
            Metric::Inverted { metric } => Self::order(&metric, select, !is_inverted)?,
            // Druid puts a null dimension first even when the order is inverted.
            Metric::Dimension { ordering } => {
                let dimension = &select.outputs[0].1;
                match &sort_keys(dimension, ordering.as_deref())?[..] {
                    [key] => vec![directed(key, is_inverted) + " NULLS FIRST"],
                    keys => {
                        let nulls = directed(&format!("({} IS NULL)", dimension.sql), true);
                        [nulls].into_iter().chain(keys.iter().map(|key| directed(key, is_inverted))).collect()
                    }
                }
            }
        })
    }

    pub fn translate(&self, scope: Scope) -> Result<Translation> {
        let select =
            Select::new(scope, std::slice::from_ref(&self.dimension), &self.aggregations, &self.post_aggregations)?;
        let (order, max_items) = (Self::order(&self.metric, &select, false)?, self.threshold.get() as usize);
        let limit = if select.scope.floor.is_none() { format!("LIMIT {max_items}") } else { String::new() };
        let statements = vec![select.sql("", order, &limit)];
        let (names, clock) = (select.names(), select.scope.clock);
        let name_bytes = name_bytes(&names);
        let reply = move |mut results: Vec<Table>| {
            Ok(by_bucket(&clock, results.remove(0), max_items, |row| object(&names, row)))
        };
        Ok(Translation::new(statements, name_bytes, reply))
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct GroupBy {
    #[serde(default)]
    dimensions: Vec<Json>,
    #[serde(default)]
    aggregations: Vec<Json>,
    #[serde(default)]
    post_aggregations: Vec<PostAggregator>,
    having: Option<Filter>,
    #[serde(default)]
    limit_spec: Limit,
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct Limit {
    #[serde(rename = "type")]
    kind: Option<String>,
    limit: Option<u32>,
    offset: Option<u32>,
    #[serde(default)]
    columns: Vec<Json>,
}

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "camelCase", rename_all_fields = "camelCase", deny_unknown_fields)]
enum Order {
    Default { dimension: String, direction: Option<String>, dimension_order: Option<Json> },
}

pub fn limit(limit: Option<u64>, offset: Option<u64>) -> String {
    limit.map_or(String::new(), |rows| format!("LIMIT {rows} "))
        + &offset.map_or(String::new(), |rows| format!("OFFSET {rows}"))
}

impl GroupBy {
    fn order(column: &Json, select: &Select) -> Result<Vec<String>> {
        let Order::Default { dimension, direction, dimension_order } = spelled_out(column, "default", "dimension")?;
        let descending = match direction.unwrap_or("asc".into()).to_lowercase().as_str() {
            "asc" | "ascending" => false,
            "desc" | "descending" => true,
            other => return Err(unsupported(format!("the direction {other}"))),
        };
        let (term, ordering) = (select.find(&dimension)?, dimension_order.as_ref().map(type_name).transpose()?);
        let is_dimension = place(&select.outputs, &dimension)? < select.dimensions;
        // As in Druid, an aggregate that is a number sorts as one in any ordering.
        let ordering =
            if is_dimension || term.kind == ColumnType::String { ordering.as_deref() } else { Some("numeric") };
        Ok(sort_keys(&term, ordering)?.iter().map(|key| directed(key, descending)).collect())
    }

    pub fn translate(&self, scope: Scope) -> Result<Translation> {
        let select = Select::new(scope, &self.dimensions, &self.aggregations, &self.post_aggregations)?;
        let having = self.having.as_ref().map(|having| having.having_sql(&|name| select.find(name))).transpose()?;
        let having = having.map_or(String::new(), |condition| format!("HAVING {condition}"));
        let Limit { kind, limit: rows, offset, columns } = &self.limit_spec;
        match kind.as_deref().unwrap_or("default") {
            "default" => {}
            "noop" | "NoopLimitSpec" if rows.is_none() && offset.is_none() && columns.is_empty() => {}
            other => return Err(unsupported(format!("a limitSpec of the type {other}, with these fields,"))),
        }
        let order = columns.iter().map(|column| Self::order(column, &select)).collect::<Result<Vec<_>>>()?.concat();
        let limit = limit(rows.map(Into::into), offset.map(Into::into));
        let statements = vec![select.sql(&having, order, &limit)];
        let (names, clock) = (select.names(), select.scope.clock);
        let name_bytes = name_bytes(&names);
        let entry =
            move |mut row| json!({"version": "v1", "timestamp": clock.stamp(&mut row).1, "event": object(&names, row)});
        let reply = move |mut results: Vec<Table>| Ok(results.remove(0).into_iter().map(entry).collect());
        Ok(Translation::new(statements, name_bytes, reply))
    }
}
