//! An exact distinct count of the large side's values, above joins.
//!
//! In general the scan must group by the value, and the values are counted above. But if each group of the result comes from one of
//! the scan's, the scan can count them itself. Whether it does can depend on the small side's rows, so one plan serves both ways.
//! It adds up both counts, and the one that is not used is 0.

use super::{OperatorChain, Outputs, Translator, aggregate};
use baton_types::{
    Value,
    scan::{self, Aggregate, Filter, Function, Output, Scan},
};
use datafusion::logical_expr::expr::AggregateFunction;

/// The two columns that such a count has in its scan. Nothing else reads them.
pub struct DistinctCount {
    /// The place of the key that has the values.
    pub value: usize,
    /// The place, among the aggregates, of the scan's own count.
    pub count: usize,
    pub(super) whole: Aggregate,
}

impl DistinctCount {
    /// The aggregate that a scan would count with, if `call` is such a count.
    pub(super) fn whole(call: &AggregateFunction, chain: &OperatorChain) -> Option<Aggregate> {
        let (function, filter) = aggregate::translate(call, Translator(&chain.table))?;
        let is_safe = matches!(&function, Function::CountDistinct(value, _) if !value.can_fail() && !filter.can_fail());
        let is_of_table = !chain.joins.is_empty() && !chain.may_be_absent() && chain.earlier.is_empty();
        (is_safe && is_of_table).then_some(Aggregate { function, filter })
    }

    /// Adds the columns. The scan must have all its other keys, and no other aggregate yet.
    pub(super) fn add(whole: Aggregate, outputs: &mut Outputs) -> Self {
        let value = whole.function.arguments()[0].clone();
        let null = Box::new(scan::Expr::Literal(Value::Null, value.kind()));
        let is_filtered = !whole.filter.is_true();
        outputs.values.push(if is_filtered {
            scan::Expr::Case(vec![(whole.filter.clone(), value)], null)
        } else {
            value
        });
        outputs.aggregates.push(Aggregate { function: Function::Rows, filter: Filter::FALSE });
        outputs.unshared_aggregates = outputs.aggregates.len();
        Self { value: outputs.values.len() - 1, count: outputs.aggregates.len() - 1, whole }
    }

    /// Has the scan count the values itself.
    pub fn finish_in(&self, scan: &mut Scan) {
        if let Output::Groups { keys, aggregates } = &mut scan.output {
            keys[self.value] = scan::Expr::Literal(Value::Null, keys[self.value].kind());
            aggregates[self.count] = self.whole.clone();
        }
    }
}
