//! A summary as a table file declares it: in SQL text.

use super::{Summary, SummaryShape};
use crate::{
    SpecError, TableSpec,
    datasketch::{SketchKind, SketchResult, Sketching},
    scan::{Aggregate, Expr, Filter, Function, Sql, Statistic},
    shaping::DeclaredColumn,
    table::require,
};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// One entry of a table file's `summaries`. It has either `by` and `aggregates` or, for a second copy, `columns` and
/// `sort_by` or `cluster_by`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DeclaredSummary {
    /// Names of columns, or SQL expressions.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub by: Vec<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub aggregates: Vec<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub sort_by: Vec<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub columns: Vec<String>,
    #[serde(default, rename = "where", skip_serializing_if = "Option::is_none")]
    pub condition: Option<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub cluster_by: Vec<String>,
    /// What the text means. The broker that takes a table file fills it in where that needs SQL's planner.
    #[serde(skip)]
    pub compiled: Option<Arc<Summary>>,
}

impl DeclaredSummary {
    /// The text that declares `summary`.
    pub fn of(summary: &Summary) -> Self {
        let condition = (!summary.filter.is_true()).then(|| Sql(&summary.filter).to_string());
        match &summary.shape {
            SummaryShape::Groups { keys, aggregates } => {
                let key = |key: &Expr| key.as_column().map_or_else(|| Sql(key).to_string(), |it| it.name.clone());
                let aggregate = |it: &Aggregate| {
                    let is_plain = it.filter.is_true() && matches!(it.function.arguments(), [Expr::Column(_)]);
                    if is_plain { it.to_string() } else { Sql(it).to_string() }
                };
                let aggregates = ["COUNT(*)".to_owned()].into_iter().chain(aggregates.iter().map(aggregate)).collect();
                Self { by: keys.iter().map(key).collect(), aggregates, condition, ..Self::default() }
            }
            SummaryShape::Sample { layout, .. } => {
                Self { sort_by: layout.sort_by.clone(), condition, ..Self::default() }
            }
            SummaryShape::Copy { columns, sort_by } | SummaryShape::Clustered { columns, sort_by, .. } => {
                let columns = columns.iter().map(|column| column.name.clone()).collect();
                let cluster_by = summary.cluster_by().to_vec();
                Self { sort_by: sort_by.clone(), cluster_by, columns, condition, ..Self::default() }
            }
        }
    }

    pub fn is_copy(&self) -> bool {
        !self.sort_by.is_empty() || !self.cluster_by.is_empty() || !self.columns.is_empty()
    }

    /// Its definition. `None` if its text needs SQL's planner and has not been through it.
    pub fn definition(&self, table: &TableSpec) -> Result<Option<Arc<Summary>>, SpecError> {
        require!(
            self.is_copy() == self.aggregates.is_empty() && (self.by.is_empty() || !self.is_copy()),
            "give either aggregates, with by, or for a second copy of the rows sort_by and columns"
        );
        if self.compiled.is_some() || self.condition.is_some() {
            return Ok(self.compiled.clone());
        }
        if self.is_copy() {
            return Ok(Some(Arc::new(self.copy(Filter::TRUE, table)?)));
        }
        let (mut keys, mut aggregates) = (Vec::new(), Vec::new());
        for text in &self.by {
            keys.push(Self::plain_key(text, table)?);
        }
        for text in &self.aggregates {
            aggregates.push(Self::plain_aggregate(text, table)?);
        }
        let plain = Option::zip(keys.into_iter().collect(), aggregates.into_iter().collect::<Option<Vec<_>>>());
        Ok(plain.map(|(keys, aggregates)| Arc::new(Summary::groups(Filter::TRUE, keys, aggregates))))
    }

    /// The second copy that it declares, given what its condition means.
    pub fn copy(&self, filter: Filter, table: &TableSpec) -> Result<Summary, SpecError> {
        let columns = self.columns.iter().map(|name| Ok(column(name, table)?.stored_columns()));
        let columns = columns.collect::<Result<Vec<_>, _>>()?.concat();
        let stored = |names: &[String]| -> Result<Vec<_>, SpecError> {
            names.iter().map(|name| column(name, table)?.only_stored_column()).collect()
        };
        Ok(match stored(&self.cluster_by)? {
            cluster_by if cluster_by.is_empty() => Summary::copy(filter, columns, stored(&self.sort_by)?),
            cluster_by => Summary::clustered(filter, columns, cluster_by, stored(&self.sort_by)?),
        })
    }

    /// A key that is the name of a column. `None` if it is other SQL.
    pub fn plain_key(text: &str, table: &TableSpec) -> Result<Option<Expr>, SpecError> {
        let is_word = text.chars().all(|c| c.is_alphanumeric() || c == '_');
        let is_constant = text.starts_with(|c: char| c.is_ascii_digit()) && text.parse::<f64>().is_ok()
            || ["TRUE", "FALSE", "NULL"].iter().any(|word| text.eq_ignore_ascii_case(word));
        if is_word && !is_constant || table.columns.find(text).is_some() {
            Ok(Some(column(text, table)?.value()))
        } else {
            Ok(None)
        }
    }

    /// `COUNT(*)`, or a function of one column, whose name needs no quotes here. `None` if it is other SQL.
    pub fn plain_aggregate(text: &str, table: &TableSpec) -> Result<Option<Aggregate>, SpecError> {
        let Some((name, argument)) = text.trim().strip_suffix(')').and_then(|call| call.split_once('(')) else {
            return Ok(None);
        };
        let (name, argument) = (name.trim().to_ascii_uppercase(), argument.trim());
        let unquoted = argument.strip_prefix('"').and_then(|rest| rest.strip_suffix('"')).unwrap_or(argument);
        if let Some(column) = table.columns.find(unquoted).filter(|it| !it.kind.is_nested())
            && let Some(kind) =
                SketchKind::ALL.into_iter().find(|it| name == format!("DS_{}", it.name().to_uppercase()))
            && column.kind.sketch().is_none_or(|own| own == kind)
        {
            let how = Sketching { kind, of_sketches: column.kind.sketch().is_some(), result: SketchResult::Sketch };
            return Ok(Some(Aggregate { function: Function::Sketch(column.value(), how), filter: Filter::TRUE }));
        }
        let function: fn(Expr) -> Function = match name.as_str() {
            "COUNT" if argument == "*" || argument == "1" => {
                return Ok(Some(Aggregate { function: Function::Rows, filter: Filter::TRUE }));
            }
            "COUNT" => Function::Count,
            "SUM" => Function::Sum,
            "AVG" => Function::Avg,
            "MIN" => Function::Min,
            "MAX" => Function::Max,
            "APPROX_COUNT_DISTINCT" => Function::ApproxDistinct,
            // The sketch serves every fraction.
            "APPROX_QUANTILE" => |value| Function::ApproxQuantile(value, 0, Default::default()),
            // The moments serve every statistic.
            _ if Statistic::named(&name.to_ascii_lowercase(), 1).is_some() => {
                |value| Function::Moments(value, Statistic::SampleVariance)
            }
            _ => return Ok(None),
        };
        let value = Self::plain_key(unquoted, table)?;
        Ok(value.map(|value| Aggregate { function: function(value), filter: Filter::TRUE }))
    }
}

fn column<'a>(name: &str, table: &'a TableSpec) -> Result<&'a DeclaredColumn, SpecError> {
    table.columns.find(name).ok_or_else(|| SpecError(format!("there is no column {name:?}; add it to columns")))
}
