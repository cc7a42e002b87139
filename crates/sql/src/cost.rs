//! An upper bound on what a plan's operators cost, in the steps of [`baton_types::work_budget`].
//!
//! Nothing can stop an operator of DataFusion's halfway, so one runs in the broker's own process only if its cost is
//! known beforehand to be small. The lists here name what has been checked. Whatever they leave out, such as a function
//! that was added later, has no bound, and runs in a [worker process](crate::process).

use crate::functions::CHECKED;
use datafusion::{
    arrow::{
        array::{AsArray, RecordBatch},
        datatypes::DataType,
    },
    common::{
        ScalarValue,
        tree_node::{TreeNode, TreeNodeRecursion},
    },
    error::Result,
    logical_expr::{Expr, FetchType, GroupingSet, LogicalPlan, Operator, WindowFunctionDefinition},
};

/// The scalar functions whose time, and the size of whose result, grow at most linearly with their arguments.
const LINEAR_SCALARS: &str = "abs acos add_interval asin atan atan2 canonical cbrt ceil coalesce contains_string cos cot \
    date_bin date_ceil date_trunc degrees ends_with exp floor greatest icontains_string initcap interval_end interval_start isnan \
    least left length ln log log10 log2 lower millis_to_timestamp named nullif parse_long pi power radians reverse right \
    round signum sin split_part sqrt starts_with strpos substr tan time_bucket time_ceil time_extract time_floor time_format \
    time_parse time_shift timestamp_to_millis timestampadd timestampdiff trunc upper \
    ipv4_match ipv4_parse ipv4_stringify ipv6_match strpos_from text_to_boolean text_to_equal_double text_to_equal_long \
    text_to_long text_to_long_ceil text_to_long_floor try_text_to_boolean empty_to_null calendar_day fold_case logarithm \
    digits_to_equal_long digits_to_long digits_to_long_ceil digits_to_long_floor json_equality_key digits_to_whole exact_double \
    exact_digits exact_elements exact_total exact_double_sum exact_double_difference exact_double_product written_day \
    written_midnight digits_to_whole_part first_known text_to_double wall_time wall_order zoned_time calendar_add calendar_diff \
    calendar_bin calendar_bucket calendar_shift";
/// The scalar functions that may compare each character of one argument with each character of another.
const QUADRATIC_SCALARS: &str = "btrim ltrim rtrim translate";
const LINEAR_AGGREGATES: &str = "avg bit_and bit_or bit_xor bool_and bool_or count first_value grouping last_value max \
    median min stddev stddev_pop sum var var_pop";
const LINEAR_WINDOWS: &str = "cume_dist dense_rank lag lead percent_rank rank row_number";

/// The steps for each row that a `LIMIT` or a window function's offset names. An operator may allocate room for that
/// many rows, however few it is given.
const NAMED_ROW_STEPS: u64 = 16;
/// The steps for one value of a column or of a term.
const VALUE_STEPS: u64 = 8;
/// The steps for one call of a scalar function. Our functions take their arguments a row at a time.
const CALL_STEPS: u64 = 128;
/// The text of any number or time fits in this many bytes.
const CAST_BYTES: u64 = 32;
/// Strings are compared this many bytes to a step.
const COMPARED_BYTES: u64 = 16;
/// How much longer the result of `TIME_FORMAT` can be than its pattern.
const FORMAT_GROWTH: u64 = 8;

/// The counts, taken from a plan, from which [`Cost::steps`] bounds its work once its inputs are known.
#[derive(Default)]
pub struct Cost {
    /// Whether the plan has an operator or a function for which no bound is known.
    is_unbounded: bool,
    /// The terms of all expressions, and the columns of all operators.
    values: u64,
    /// Those of `values` that may copy a string.
    strings: u64,
    calls: u64,
    quadratic_calls: u64,
    /// The aggregates over windows. Each may read all rows again for every row.
    window_frames: u64,
    longest_literal: u64,
    /// See [`NAMED_ROW_STEPS`].
    named_rows: u64,
    /// How many times longer than the longest given string a computed one can be.
    string_growth: u64,
    /// How many rows one row of the input can become through grouping sets.
    row_growth: u64,
    /// Whether the rows of several inputs multiply.
    has_join: bool,
    /// The rows of each input that the query itself spells out.
    constant_rows: Vec<u64>,
}

fn is_listed(list: &str, name: &str) -> bool {
    list.split(' ').any(|listed| listed == name)
}

impl Cost {
    pub fn of(plan: &LogicalPlan) -> Result<Self> {
        let mut cost = Self { string_growth: 1, row_growth: 1, ..Self::default() };
        plan.apply_with_subqueries(|node| {
            cost.add_operator(node);
            node.apply_expressions(|expr| {
                expr.apply(|term| {
                    cost.add_term(term);
                    Ok(TreeNodeRecursion::Continue)
                })
            })
        })?;
        Ok(cost)
    }

    fn add_operator(&mut self, node: &LogicalPlan) {
        for field in node.schema().fields() {
            self.values += 1;
            self.strings += u64::from(*field.data_type() == DataType::Utf8);
        }
        match node {
            LogicalPlan::Join(_) | LogicalPlan::Subquery(_) => self.has_join = true,
            LogicalPlan::Values(values) => self.constant_rows.push(values.values.len() as u64),
            LogicalPlan::EmptyRelation(_) => self.constant_rows.push(1),
            LogicalPlan::Sort(sort) => self.add_named_rows(sort.fetch.unwrap_or(0) as u64),
            LogicalPlan::Limit(limit) => match limit.get_fetch_type() {
                Ok(FetchType::Literal(rows)) => self.add_named_rows(rows.unwrap_or(0) as u64),
                _ => self.is_unbounded = true,
            },
            LogicalPlan::Aggregate(_)
            | LogicalPlan::Filter(_)
            | LogicalPlan::Projection(_)
            | LogicalPlan::SubqueryAlias(_)
            | LogicalPlan::TableScan(_)
            | LogicalPlan::Union(_)
            | LogicalPlan::Window(_) => {}
            _ => self.is_unbounded = true,
        }
    }

    fn add_named_rows(&mut self, rows: u64) {
        self.named_rows = self.named_rows.saturating_add(rows);
    }

    fn add_term(&mut self, term: &Expr) {
        self.values += 1;
        match term {
            Expr::Literal(ScalarValue::Utf8(Some(text)), _) => {
                self.strings += 1;
                self.longest_literal = self.longest_literal.max(text.len() as u64);
            }
            Expr::Case(_) | Expr::Cast(_) | Expr::TryCast(_) => self.strings += 1,
            Expr::ScalarFunction(call) => self.add_call(call.name(), call.args.len() as u64),
            // A pattern that differs from row to row is compiled for each.
            Expr::Like(like) if matches!(*like.pattern, Expr::Literal(..)) => self.quadratic_calls += 1,
            Expr::BinaryExpr(binary) => {
                use Operator::*;
                self.is_unbounded |= !(binary.op.is_logic_operator()
                    || binary.op.is_numerical_operators()
                    || matches!(binary.op, Eq | NotEq | Lt | LtEq | Gt | GtEq | IsDistinctFrom | IsNotDistinctFrom));
            }
            Expr::AggregateFunction(call) => self.is_unbounded |= !is_listed(LINEAR_AGGREGATES, call.func.name()),
            Expr::WindowFunction(call) => match &call.fun {
                WindowFunctionDefinition::WindowUDF(function) if is_listed(LINEAR_WINDOWS, function.name()) => {
                    match call.params.args.get(1) {
                        None => {}
                        Some(Expr::Literal(ScalarValue::Int64(Some(offset)), _)) => {
                            self.add_named_rows(offset.unsigned_abs())
                        }
                        Some(_) => self.is_unbounded = true,
                    }
                }
                function if is_listed(LINEAR_AGGREGATES, function.name()) => self.window_frames += 1,
                _ => self.is_unbounded = true,
            },
            Expr::GroupingSet(sets) => {
                let count = match sets {
                    GroupingSet::Cube(keys) => 2_u64.saturating_pow(keys.len() as u32),
                    GroupingSet::Rollup(keys) => keys.len() as u64 + 1,
                    GroupingSet::GroupingSets(sets) => sets.len() as u64,
                };
                self.row_growth = self.row_growth.saturating_mul(count);
            }
            Expr::Alias(_)
            | Expr::Between(_)
            | Expr::Column(_)
            | Expr::InList(_)
            | Expr::IsFalse(_)
            | Expr::IsNotFalse(_)
            | Expr::IsNotNull(_)
            | Expr::IsNotTrue(_)
            | Expr::IsNull(_)
            | Expr::IsTrue(_)
            | Expr::Literal(..)
            | Expr::Negative(_)
            | Expr::Not(_)
            | Expr::Placeholder(_)
            | Expr::ScalarSubquery(_) => {}
            _ => self.is_unbounded = true,
        }
    }

    fn add_call(&mut self, name: &str, arguments: u64) {
        self.calls += 1;
        if CHECKED.iter().any(|(_, checked, _)| *checked == name) {
            return;
        }
        self.strings += 1;
        match name {
            "concat" => self.string_growth = self.string_growth.saturating_mul(arguments),
            "time_format" => self.string_growth = self.string_growth.saturating_mul(FORMAT_GROWTH),
            _ if is_listed(QUADRATIC_SCALARS, name) => self.quadratic_calls += 1,
            _ => self.is_unbounded |= !is_listed(LINEAR_SCALARS, name),
        }
    }

    /// The most steps that the plan takes on these inputs, if that is within `limit`.
    pub fn steps<'a>(&self, inputs: impl Iterator<Item = &'a RecordBatch> + Clone, limit: u64) -> Option<u64> {
        // An outer join keeps the rows without a match, and an aggregate makes a row from none: hence the one more.
        let counts = inputs.clone().map(|rows| rows.num_rows() as u64).chain(self.constant_rows.iter().copied());
        let counts = counts.map(|rows| rows as f64 + 1.0);
        let rows = if self.has_join { counts.product::<f64>() } else { counts.sum() } * self.row_growth as f64;
        // Checked first, since finding the longest string is itself work for each row.
        if self.is_unbounded || rows * (self.values * VALUE_STEPS) as f64 > limit as f64 {
            return None;
        }
        let strings = inputs.flat_map(|rows| rows.columns()).filter_map(|column| column.as_string_opt::<i32>());
        let longest = strings.filter_map(|column| column.offsets().lengths().max()).max().unwrap_or(0) as u64;
        let width = longest.max(self.longest_literal).max(CAST_BYTES) as f64 * self.string_growth as f64;
        let value_steps = VALUE_STEPS as f64 + width / COMPARED_BYTES as f64;
        let row_steps = self.values as f64 * value_steps
            + self.strings as f64 * width
            + (self.calls * CALL_STEPS) as f64
            + self.quadratic_calls as f64 * width * width
            + self.window_frames as f64 * rows * value_steps;
        let steps = rows * row_steps + self.named_rows as f64 * NAMED_ROW_STEPS as f64;
        (steps <= limit as f64).then_some(steps as u64)
    }
}
