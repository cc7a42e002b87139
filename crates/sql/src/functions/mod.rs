//! The functions that a query may call: ours, and a chosen list of DataFusion's.

mod address;
mod alphabet;
mod array;
pub mod calendar;
pub mod canonical;
pub mod conversion;
pub mod counted;
mod distinct_sum;
pub mod foreign;
pub mod funnel;
mod java_pattern;
pub mod json;
pub mod kernel;
pub mod moments;
pub mod moving;
pub mod numeric;
pub mod ordered_set;
pub mod percentile;
pub mod postgres_match;
mod printf;
pub mod quantile;
pub mod regexp;
mod rounding;
mod scalar;
pub mod series;
mod simple_pattern;
pub mod sketch_union;
pub mod sketch_values;
mod text;
pub mod time;
pub mod to_char;
mod url;
mod vectorized;
mod whole_columns;

pub use array::array as array_text;
pub use numeric::CHECKED;
pub use regexp::{POSTGRES_CLASSES, POSTGRES_EXTRACT, POSTGRES_REPLACE, REPLACE_ANY_GROUP};
pub use scalar::{MAX_STRING_BYTES, Scalar};
pub use text::{EMPTY_TO_NULL, FOLD_CASE, GROWING};

use crate::{error::unsupported, estimate::marks::MARKS};
use baton_types::Zone;
use datafusion::{
    arrow::{
        compute::{is_not_null, kernels::zip::zip},
        datatypes::DataType,
    },
    common::ScalarValue,
    error::Result,
    execution::SessionStateDefaults,
    logical_expr::{
        Accumulator, AggregateUDF, AggregateUDFImpl, ColumnarValue, Expr, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl,
        Signature, TypeSignature, Volatility, WindowUDF, function::AccumulatorArgs, planner::ExprPlanner,
    },
};
use scalar::Definition;
use std::{
    collections::BTreeMap,
    sync::{Arc, LazyLock},
};

/// The scalar functions of DataFusion's that a query may call. None reads a file or a clock, is random, or can return
/// much more than it was given.
const SCALARS: &str = "abs acos asin atan atan2 btrim cbrt ceil coalesce cos cot degrees ends_with exp floor greatest \
    initcap isnan least left ln log log10 log2 lower ltrim nullif pi power radians reverse right rtrim signum \
    sin split_part starts_with substr tan translate upper";

/// The aggregate functions of DataFusion's that a query may call.
const AGGREGATES: &str = "approx_percentile_cont array_agg avg bit_and bit_or bit_xor bool_and bool_or corr count covar_pop \
    covar_samp first_value grouping last_value max median min percentile_cont stddev stddev_pop string_agg sum var \
    var_pop";

pub const APPROX_DISTINCT: &str = "approx_count_distinct";
/// The rounding functions. Called with a long as their only argument, they return it unchanged.
pub const WHOLE: [&str; 4] = ["floor", "ceil", "round", "trunc"];
/// DataFusion leaves casts and brackets out of names, and so would mistake `SUM(x)` for `SUM(CAST(x AS DOUBLE))`. A call of
/// this keeps the names apart until they are fixed.
pub const NAMED: &str = "named";
/// DataFusion shows a call to [`crate::typing::operands`] as it is planned, but not a `CASE` or an interval. So those are put
/// into a call of this.
pub const TYPED_CASE: &str = "typed_case";
/// Like `COALESCE`, but it computes all its arguments. See [`crate::typing::copies`].
pub const FIRST_KNOWN: &str = "first_known";
/// Gives its first argument. The others are [further keys](crate::optimizer::ties) of the window that reads it.
pub const TIE_KEYS: &str = "(tie keys)";

/// The functions that do not depend on a query's time zone, by name and alias, and the extensions of DataFusion's
/// planner. The functions that we define row by row are found with [`scalar()`].
pub struct Library {
    pub scalars: BTreeMap<String, Arc<ScalarUDF>>,
    pub aggregates: BTreeMap<String, Arc<AggregateUDF>>,
    pub windows: BTreeMap<String, Arc<WindowUDF>>,
    pub planners: Vec<Arc<dyn ExprPlanner>>,
}

macro_rules! by_name {
    ($functions:expr) => {
        $functions
            .flat_map(|it| {
                let names = it.aliases().iter().cloned().chain([it.name().to_owned()]);
                names.map(|name| (name, it.clone())).collect::<Vec<_>>()
            })
            .collect()
    };
}

impl Library {
    pub fn new() -> Self {
        let listed = |list: &str, name: &str| list.split(' ').any(|it| it == name);
        let scalars = SessionStateDefaults::default_scalar_functions().into_iter();
        let scalars = scalars.filter(|it| listed(SCALARS, it.name())).map(keeping_longs);
        let first = |(name, arguments)| {
            Arc::new(ScalarUDF::from(FirstArgument(name, Signature::any(arguments, Volatility::Immutable))))
        };
        let labels = MARKS.iter().map(|(name, _)| (*name, 1)).chain([(NAMED, 2), (TYPED_CASE, 1)]).map(first);
        let first_known = Arc::new(ScalarUDF::from(FirstKnown(Signature::user_defined(Volatility::Immutable))));
        let aggregates = SessionStateDefaults::default_aggregate_functions().into_iter();
        let distinct = Arc::new(AggregateUDF::from(ApproxDistinct(Signature::any(1, Volatility::Immutable))));
        Self {
            scalars: by_name!(scalars.chain(rounding::functions()).chain(labels).chain([first_known])),
            aggregates: by_name!(
                aggregates
                    .filter(|it| listed(AGGREGATES, it.name()))
                    .chain([distinct, funnel::aggregate()])
                    .chain(ordered_set::aggregates())
                    .chain(sketch_union::aggregates())
            ),
            windows: by_name!(SessionStateDefaults::default_window_functions().into_iter()),
            planners: SessionStateDefaults::default_expr_planners(),
        }
    }
}

fn definitions() -> impl Iterator<Item = &'static Definition> {
    [
        time::FUNCTIONS,
        text::FUNCTIONS,
        regexp::FUNCTIONS,
        java_pattern::FUNCTIONS,
        numeric::FUNCTIONS,
        conversion::FUNCTIONS,
        address::FUNCTIONS,
        printf::FUNCTIONS,
        array::FUNCTIONS,
        json::FUNCTIONS,
        series::FUNCTIONS,
        url::FUNCTIONS,
        sketch_values::FUNCTIONS,
    ]
    .into_iter()
    .flatten()
}

pub fn is_aggregate(name: &str) -> bool {
    kernel::LIBRARY.aggregates.contains_key(name)
}

/// The own name of the aggregate that has this name or alias.
pub fn aggregate_name(name: &str) -> Option<&'static str> {
    kernel::LIBRARY.aggregates.get(name).map(|it| it.name())
}

pub fn is_window(name: &str) -> bool {
    kernel::LIBRARY.windows.contains_key(name)
}

/// Builds a call to one of the scalar functions of the [`Library`].
pub fn library_call(name: &str, arguments: Vec<Expr>) -> Expr {
    kernel::LIBRARY.scalars[name].call(arguments)
}

pub fn with_tie_keys(arguments: Vec<Expr>) -> Expr {
    ScalarUDF::from(FirstArgument(TIE_KEYS, Signature::variadic_any(Volatility::Immutable))).call(arguments)
}

pub fn scalar_names() -> impl Iterator<Item = &'static str> {
    definitions().flat_map(|it| it.names.split(' '))
}

/// One of our functions, working in `zone` unless a call names another.
pub fn scalar(name: &str, zone: Option<Zone>) -> Option<Arc<ScalarUDF>> {
    scalar_under(name, zone, crate::pushdown::zone_rules())
}

fn scalar_under(name: &str, zone: Option<Zone>, rules: baton_types::ZoneRules) -> Option<Arc<ScalarUDF>> {
    static BY_NAME: LazyLock<BTreeMap<&str, &Definition>> =
        LazyLock::new(|| definitions().flat_map(|it| it.names.split(' ').map(move |name| (name, it))).collect());
    Some(Arc::new(Scalar::new(BY_NAME.get(name)?, zone, rules).into()))
}

/// Builds a call to one of our functions. The arguments must have exactly the types that it takes.
pub fn call(name: &str, zone: Option<Zone>, arguments: Vec<Expr>) -> Expr {
    scalar(name, zone).expect("the planner names only functions that exist").call(arguments)
}

/// Rounds to a whole number. A long stays one, where DataFusion's function would make a double of it and lose digits.
#[derive(Debug, PartialEq, Eq, Hash)]
struct RoundToInteger(Arc<ScalarUDF>, Signature);

impl ScalarUDFImpl for RoundToInteger {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn signature(&self) -> &Signature {
        &self.1
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        Ok(arguments.first().cloned().unwrap_or(DataType::Null))
    }

    /// The planner has already removed the calls on longs, so only doubles arrive here.
    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        self.0.invoke_with_args(call)
    }
}

/// Wraps a rounding function in [`RoundToInteger`], and returns any other function unchanged.
fn keeping_longs(function: Arc<ScalarUDF>) -> Arc<ScalarUDF> {
    use DataType::{Float64, Int64};
    if !WHOLE.contains(&function.name()) {
        return function;
    }
    let forms = [vec![Int64], vec![Float64]].map(TypeSignature::Exact);
    Arc::new(RoundToInteger(function, Signature::one_of(forms.into(), Volatility::Immutable)).into())
}

/// A marker function that returns its first argument. It carries information to the planner, which then removes the
/// call.
#[derive(Debug, PartialEq, Eq, Hash)]
struct FirstArgument(&'static str, Signature);

impl ScalarUDFImpl for FirstArgument {
    fn name(&self) -> &str {
        self.0
    }

    fn signature(&self) -> &Signature {
        &self.1
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        Ok(arguments.first().cloned().unwrap_or(DataType::Null))
    }

    fn invoke_with_args(&self, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        Ok(call.args.swap_remove(0))
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct FirstKnown(Signature);

impl ScalarUDFImpl for FirstKnown {
    fn name(&self) -> &str {
        FIRST_KNOWN
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn coerce_types(&self, given: &[DataType]) -> Result<Vec<DataType>> {
        match given {
            [first, others @ ..] if others.iter().all(|it| it == first) => Ok(given.to_vec()),
            _ => Err(unsupported("FIRST_KNOWN takes values of one type; use COALESCE")),
        }
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        Ok(arguments.first().cloned().unwrap_or(DataType::Null))
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let columns = ColumnarValue::values_to_arrays(&call.args)?;
        let known = columns[1..].iter().try_fold(columns[0].clone(), |it, next| zip(&is_not_null(&it)?, &it, next));
        Ok(ColumnarValue::Array(known?))
    }
}

/// `APPROX_COUNT_DISTINCT`, for planning only. A call that is pushed down is computed by the scan with a sketch, and
/// one that stays above the scans is replaced by an exact count, so this function needs no accumulator.
#[derive(Debug, PartialEq, Eq, Hash)]
struct ApproxDistinct(Signature);

impl AggregateUDFImpl for ApproxDistinct {
    fn name(&self) -> &str {
        APPROX_DISTINCT
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Int64)
    }

    fn default_value(&self, _: &DataType) -> Result<ScalarValue> {
        Ok(0_i64.into())
    }

    fn accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Err(unsupported("APPROX_COUNT_DISTINCT cannot be used here"))
    }
}
