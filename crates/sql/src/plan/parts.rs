//! A plan whose [subqueries run first](crate::optimizer::subqueries_first), before and after it is bound.

use super::{QueryPlan, cache::BoundPlan, has_placeholders, with_scans};
use crate::{
    error::invalid,
    optimizer::{
        joins::{Sizes, Use},
        subqueries_first::{self, Split},
    },
    parse::shape::CutOff,
    pushdown::Regrouping,
    resolve::catalog::SourceKind,
    typing::values,
};
use baton_types::Value;
use datafusion::{
    arrow::{array::RecordBatch, datatypes::SchemaRef},
    common::ScalarValue,
    error::Result,
    logical_expr::LogicalPlan,
};
use std::sync::{Arc, OnceLock};

/// The plans of a [`Split`].
pub struct Parts {
    pub subqueries: Vec<Arc<QueryPlan>>,
    pub rest: Arc<QueryPlan>,
    scalars: Vec<usize>,
}

impl Parts {
    /// Those of an optimized plan with the result `schema`, if a scan gains by them. Its statement has so many `slots`.
    pub fn of(logical: &LogicalPlan, schema: &SchemaRef, slots: usize, sizes: &Sizes) -> Result<Option<Arc<Self>>> {
        let Some(Split { subqueries, rest, scalars }) = subqueries_first::split(logical, slots, sizes)? else {
            return Ok(None);
        };
        let plan = |logical, schema| {
            QueryPlan::new(with_scans(logical, Regrouping::All(sizes))?.0, schema, Some(Use::Speed), sizes.clone())
        };
        let rest = QueryPlan { first_subquery_slot: Some(slots), ..plan(rest, schema.clone())? };
        let gives_keys =
            rest.key_filters.iter().any(|it| matches!(rest.sources[it.from].origin, SourceKind::Subquery(_)));
        if scalars.is_empty() && !gives_keys || has_placeholders(&rest.logical)? {
            return Ok(None);
        }
        let subqueries = subqueries.into_iter().map(|logical| {
            let schema = subqueries_first::result_schema(&logical);
            let parts = Self::of(&logical, &schema, slots, sizes)?;
            Ok(Arc::new(QueryPlan { parts, ..plan(logical, schema)? }))
        });
        let subqueries = subqueries.collect::<Result<_>>()?;
        Ok(Some(Arc::new(Self { subqueries, rest: Arc::new(rest), scalars })))
    }
}

pub struct BoundParts {
    parts: Arc<Parts>,
    pub subqueries: Vec<BoundPlan>,
    /// It is set once the subqueries have run.
    pub rest: OnceLock<BoundPlan>,
    slots: Vec<Value>,
    cut_off: Vec<CutOff>,
}

impl BoundParts {
    pub fn new(parts: Arc<Parts>, slots: &[Value], cut_off: &[CutOff]) -> Result<Self> {
        let subqueries = parts.subqueries.iter().map(|it| BoundPlan::new(it.clone(), slots, cut_off));
        let subqueries = subqueries.collect::<Result<_>>()?;
        let mut slots = slots.to_vec();
        slots.resize(parts.rest.first_subquery_slot.unwrap_or_default(), Value::Null);
        Ok(Self { parts, subqueries, rest: OnceLock::new(), slots, cut_off: cut_off.to_vec() })
    }

    /// The rest without the conditions that need a subquery's value.
    pub fn rest_as_planned(&self) -> Result<BoundPlan> {
        BoundPlan::with(self.parts.rest.clone(), None, |it| it.bind_without_later_slots(&self.slots, &self.cut_off))
    }

    /// Binds the rest to the subqueries' results. If the plan is run again, it keeps the first results that it was bound to.
    pub fn bind_rest(&self, results: Vec<RecordBatch>) -> Result<&BoundPlan> {
        let mut slots = self.slots.clone();
        for place in &self.parts.scalars {
            // Like a parameter, a NaN is compared only by a plan that knows of it.
            let value = values::value(&ScalarValue::try_from_array(results[*place].column(0), 0)?);
            let value = value.filter(|it| !matches!(it, Value::Double(it) if it.is_nan()));
            slots.push(value.ok_or_else(|| invalid("a scan cannot take the subquery's value"))?);
        }
        let mut rest = BoundPlan::new(self.parts.rest.clone(), &slots, &self.cut_off)?;
        for (scan, source) in rest.scans.iter_mut().zip(&self.parts.rest.sources) {
            if let (Some(scan), SourceKind::Scan(template)) = (scan, &source.origin)
                && template.needs_later_slots(self.slots.len())
            {
                let planned = template.bind_without_later_slots(&self.slots, &self.cut_off)?.scan;
                scan.planned = (planned != scan.scan).then_some(planned);
            }
        }
        rest.subquery_rows = results;
        Ok(self.rest.get_or_init(|| rest))
    }
}
