//! Aggregates over a sliding window frame. DataFusion subtracts the doubles that leave the frame, so its result keeps
//! the rounding error of the largest value that was ever in it, and stays NaN after an infinity. The accumulators here
//! never subtract.

use super::moments::{self, Numbers};
use crate::typing::values;
use baton_types::{Value, scan::Statistic};
use datafusion::{
    arrow::{
        array::{Array, ArrayRef},
        datatypes::{DataType, FieldRef},
    },
    common::{ScalarValue, internal_err},
    error::Result,
    logical_expr::{
        Accumulator, AggregateUDF, AggregateUDFImpl, Signature,
        function::{AccumulatorArgs, StateFieldsArgs},
    },
    physical_expr::PhysicalSortExpr,
};
use std::{collections::VecDeque, sync::Arc};

/// The count, sum, means and second moments of a set of pairs. An aggregate of one argument pairs each value with
/// itself.
#[derive(Clone, Copy, Debug, Default)]
struct Moments {
    count: f64,
    /// The sum of the first value of each pair.
    sum: f64,
    /// What `means` are counted from. It is one of the pairs, so a mean is not rounded to the values' own last digit.
    origins: [f64; 2],
    means: [f64; 2],
    /// The sums of the squares of the distances from the means, and that of their products.
    squares: [f64; 2],
    products: f64,
}

impl Moments {
    /// Equal values leave the means as they are, so their variance is exactly zero. DataFusion's own merging is a little off.
    fn with(self, other: Self) -> Self {
        if self.count == 0.0 || other.count == 0.0 {
            return if self.count == 0.0 { other } else { self };
        }
        let count = self.count + other.count;
        let (share, gaps) = (
            other.count / count,
            [0, 1].map(|i| (other.origins[i] - self.origins[i]) + (other.means[i] - self.means[i])),
        );
        Self {
            count,
            sum: self.sum + other.sum,
            origins: self.origins,
            means: [0, 1].map(|i| self.means[i] + gaps[i] * share),
            squares: [0, 1].map(|i| self.squares[i] + other.squares[i] + gaps[i] * gaps[i] * self.count * share),
            products: self.products + other.products + gaps[0] * gaps[1] * self.count * share,
        }
    }

    fn covariance(self, lost_degrees: f64) -> Option<f64> {
        (self.count > lost_degrees).then(|| self.products / (self.count - lost_degrees))
    }
}

/// The aggregates whose DataFusion accumulators cannot remove a row that leaves the frame.
const GROWING: [&str; 5] = ["string_agg", "bit_and", "bit_or", "bool_and", "bool_or"];

/// Computes an aggregate's result from the moments of at least one row.
type Finish = fn(Moments) -> Option<f64>;

fn finish(function: &str) -> Option<Finish> {
    Some(match function {
        "sum" => |it| Some(it.sum),
        "avg" => |it| Some(it.sum / it.count),
        "var" | "covar_samp" => |it| it.covariance(1.0),
        "var_pop" | "covar_pop" => |it| it.covariance(0.0),
        "stddev" => |it| it.covariance(1.0).map(f64::sqrt),
        "stddev_pop" => |it| it.covariance(0.0).map(f64::sqrt),
        "corr" => |it| (!it.squares.contains(&0.0)).then(|| it.products / it.squares[0].sqrt() / it.squares[1].sqrt()),
        _ => return None,
    })
}

/// Puts a value into a total. The text is the separator of `STRING_AGG`.
type Combine = fn(&mut Value, &Value, &str);

fn combine(function: &str) -> Option<Combine> {
    use Value::{Boolean, Long, String};
    Some(match function {
        "string_agg" => |total, value, separator| {
            if let (String(total), String(value)) = (total, value) {
                total.extend([separator, value]);
            }
        },
        "bit_and" | "bool_and" => |total, value, _| match (total, value) {
            (Long(total), Long(value)) => *total &= value,
            (Boolean(total), Boolean(value)) => *total &= value,
            _ => {}
        },
        "bit_or" | "bool_or" => |total, value, _| match (total, value) {
            (Long(total), Long(value)) => *total |= value,
            (Boolean(total), Boolean(value)) => *total |= value,
            _ => {}
        },
        _ => return None,
    })
}

/// Returns the aggregate to use in a window instead of `function`, if it needs replacing. DataFusion never evaluates
/// the replacement in reverse order to save a sort, which would reverse a list, or need rows removed from an
/// accumulator that cannot remove them.
pub fn instead_of(function: &Arc<AggregateUDF>, of_doubles: bool) -> Option<Arc<AggregateUDF>> {
    let needed = of_doubles && finish(function.name()).is_some() || GROWING.contains(&function.name());
    needed.then(|| wrap(function))
}

/// The same aggregate, with the frames of this module. As a `STRING_AGG(DISTINCT ...)`, it also sorts its strings.
pub fn wrap(function: &Arc<AggregateUDF>) -> Arc<AggregateUDF> {
    Arc::new(Moving(function.clone()).into())
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Moving(Arc<AggregateUDF>);

impl AggregateUDFImpl for Moving {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        self.0.return_type(arguments)
    }

    fn state_fields(&self, arguments: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        self.0.state_fields(arguments)
    }

    fn accumulator(&self, arguments: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        // Druid joins distinct strings in their order. An `ORDER BY` in the plan would conflict with another aggregate's.
        if self.name() == "string_agg" && arguments.is_distinct && arguments.order_bys.is_empty() {
            let order_bys = &[PhysicalSortExpr::new_default(arguments.exprs[0].clone())];
            return self.0.accumulator(AccumulatorArgs { order_bys, ..arguments });
        }
        // DataFusion's own takes only doubles.
        if let Some(statistic) = Statistic::named(self.name(), arguments.exprs.len())
            && arguments.expr_fields.iter().any(|field| field.data_type().is_integer())
        {
            return moments::aggregate(statistic, arguments.exprs.len()).accumulator(arguments);
        }
        self.0.accumulator(arguments)
    }

    fn create_sliding_accumulator(&self, arguments: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        if let Some(combine) = combine(self.name()).filter(|_| !arguments.is_distinct) {
            let kind = arguments.return_type().clone();
            return Ok(Box::new(Refolded { combine, kind, rows: VecDeque::new() }));
        }
        let Some(finish) = finish(self.name()) else { return self.0.create_sliding_accumulator(arguments) };
        Ok(Box::new(Frame { finish, newer: Vec::new(), newer_total: Moments::default(), older: Vec::new() }))
    }
}

/// A sliding frame, kept as a queue made of two stacks, so that each row is added at most twice however long the frame
/// is.
#[derive(Debug)]
struct Frame {
    finish: Finish,
    newer: Vec<Moments>,
    newer_total: Moments,
    /// The older rows, with the oldest last. Each entry holds the total of its own row and of all entries before it.
    older: Vec<Moments>,
}

impl Accumulator for Frame {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        let columns = [&values[0], &values[values.len() - 1]];
        let numbers = columns.map(Numbers::of);
        for place in 0..columns[0].len() {
            let mut row = Moments::default();
            if columns.iter().all(|column| column.is_valid(place)) {
                let pair = numbers.map(|column| column.split(place));
                let (origins, means) = (pair.map(|(nearest, _)| nearest), pair.map(|(_, rest)| rest));
                // Multiplying by zero gives zero for a finite value, and NaN for an infinity, whose variance is undefined.
                let squares = pair.map(|(nearest, _)| nearest * 0.0);
                row =
                    Moments { count: 1.0, sum: pair[0].0, origins, means, squares, products: squares[0] + squares[1] };
            }
            self.newer.push(row);
            self.newer_total = self.newer_total.with(row);
        }
        Ok(())
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        for _ in 0..values[0].len() {
            if self.older.is_empty() {
                std::mem::swap(&mut self.older, &mut self.newer);
                self.older.reverse();
                self.newer_total = Moments::default();
                (1..self.older.len()).for_each(|i| self.older[i] = self.older[i].with(self.older[i - 1]));
            }
            self.older.pop();
        }
        Ok(())
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let total = self.older.last().copied().unwrap_or_default().with(self.newer_total);
        Ok(ScalarValue::Float64(Some(total).filter(|it| it.count > 0.0).and_then(self.finish)))
    }

    fn size(&self) -> usize {
        (self.older.capacity() + self.newer.capacity()) * size_of::<Moments>()
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        internal_err!("a moving frame has no state to hand on")
    }

    fn merge_batch(&mut self, _: &[ArrayRef]) -> Result<()> {
        internal_err!("a moving frame takes rows, not states")
    }
}

/// Keeps the rows of the frame, and combines them all again for each result.
#[derive(Debug)]
struct Refolded {
    combine: Combine,
    kind: DataType,
    /// Each value, and the separator that goes before it.
    rows: VecDeque<(Value, String)>,
}

impl Accumulator for Refolded {
    fn update_batch(&mut self, columns: &[ArrayRef]) -> Result<()> {
        let value = |column: &ArrayRef, row| -> Result<Value> {
            let scalar = ScalarValue::try_from_array(column, row)?;
            let text = scalar.try_as_str().flatten().map(|text| Value::String(text.into()));
            Ok(text.or_else(|| values::value(&scalar)).unwrap_or(Value::Null))
        };
        for row in 0..columns[0].len() {
            let separator = match columns.get(1).map(|separators| value(separators, row)).transpose()? {
                Some(Value::String(separator)) => separator,
                _ => String::new(),
            };
            self.rows.push_back((value(&columns[0], row)?, separator));
        }
        Ok(())
    }

    fn retract_batch(&mut self, columns: &[ArrayRef]) -> Result<()> {
        self.rows.drain(..columns[0].len().min(self.rows.len()));
        Ok(())
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let mut present = self.rows.iter().filter(|(value, _)| *value != Value::Null);
        let mut total = present.next().map_or(Value::Null, |(value, _)| value.clone());
        present.for_each(|(value, separator)| (self.combine)(&mut total, value, separator));
        values::scalar(total, values::nearest_kind(&self.kind)).cast_to(&self.kind)
    }

    fn size(&self) -> usize {
        let texts = self.rows.iter().map(|(value, separator)| value.text_bytes() + separator.len());
        self.rows.capacity() * size_of::<(Value, String)>() + texts.sum::<usize>()
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        internal_err!("a moving frame has no state to hand on")
    }

    fn merge_batch(&mut self, _: &[ArrayRef]) -> Result<()> {
        internal_err!("a moving frame takes rows, not states")
    }
}
