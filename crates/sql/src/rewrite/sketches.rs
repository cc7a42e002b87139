//! Druid's functions of sketches, where the sketch is made and read in one expression.
//!
//! `THETA_SKETCH_ESTIMATE(DS_THETA(x))` and the like become the aggregates that give that number, which run where the
//! data is. A sketch of quantiles is never a value. The others are, unless [counts serve better](super::sketch_forms).

use super::{
    Rewriter, arguments, digits, number,
    sketch_calls::{is_size, kind_of_aggregate},
    take, text,
};
use crate::error::{invalid, unsupported};
use baton_types::datasketch::{SketchKind, SketchResult};
use datafusion::{
    error::{DataFusionError, Result},
    sql::sqlparser::ast::{BinaryOperator, Expr, UnaryOperator},
};

/// The functions that give a sketch of quantiles, or that show a sketch.
pub const OPAQUE: &str = "ds_quantiles_sketch ds_quantile_summary hll_sketch_to_string tdigest_generate_sketch";
/// A `COUNT` that no setting makes approximate.
pub const EXACT_COUNT: &str = "exact_count";
/// The most sketches in one set expression. The limit is low because every subset of the sketches is enumerated.
const MAX_SKETCHES: usize = 10;
/// The most unions that one set expression may count, each with a `COUNT(DISTINCT)`. An intersection of five sets needs
/// 31.
const MAX_UNIONS: usize = 31;

const QUANTILE: &str = "approx_percentile_cont($1, $2)";
/// The share of the values that are at most another.
const RANK: &str = "AVG(CASE WHEN $1 <= $2 THEN 1 WHEN $1 > $2 THEN 0 END)";
const BIN: &str = "COUNT(CASE WHEN $1 > $2 AND $1 <= $3 THEN 1 END)";
/// For ends that are computed. If they are not in order, a remark is cast to a number, which fails and shows that remark.
const CHECKED_BIN: &str = "COUNT(CASE WHEN $1 > $2 AND $1 <= $3 THEN 1 ELSE CAST(CASE WHEN ($2 <= $3) IS NOT TRUE \
    THEN 'split points of DS_HISTOGRAM that do not ascend' END AS BIGINT) END)";

/// The value of a number that is written out, with or without quotes.
fn signed_number(expr: &Expr) -> Option<f64> {
    match expr {
        Expr::UnaryOp { op: UnaryOperator::Minus, expr } => signed_number(expr).map(|it| -it),
        other => digits(other).or_else(|| text(other))?.parse().ok(),
    }
}

pub fn refusal() -> DataFusionError {
    unsupported(
        "a sketch of quantiles cannot be a result, or pass from one query to another, and no sketch is described; make it and \
        read it in one expression, as in DS_GET_QUANTILE(DS_QUANTILES_SKETCH(x), 0.5)",
    )
}

/// The values that a sketch is made of.
#[derive(PartialEq)]
struct Sketch {
    value: Expr,
    filter: Option<Expr>,
}

impl Sketch {
    /// Takes apart a call to the aggregate with one of these names.
    fn of(expr: &mut Expr, names: &[&str]) -> Result<Self> {
        match expr {
            Expr::Function(call) if call.over.is_none() && names.contains(&&*call.name.to_string().to_lowercase()) => {
                let filter = call.filter.take().map(|filter| *filter);
                Ok(Self { value: arguments(call).into_iter().next().map(take).ok_or_else(refusal)?, filter })
            }
            _ => Err(refusal()),
        }
    }
}

enum Set {
    /// A single sketch, by its index in the expression's list of sketches.
    Sketch(usize),
    Union(Vec<Set>),
    Intersection(Vec<Set>),
    /// The first without the others.
    Difference(Vec<Set>),
}

impl Set {
    fn of(expr: &mut Expr, sketches: &mut Vec<Sketch>) -> Result<Self> {
        let name = if let Expr::Function(call) = expr { call.name.to_string().to_lowercase() } else { String::new() };
        let (operation, call): (fn(_) -> _, _) = match (name.as_str(), expr) {
            ("hll_sketch_union" | "theta_sketch_union", Expr::Function(call)) => (Self::Union, call),
            ("theta_sketch_intersect", Expr::Function(call)) => (Self::Intersection, call),
            ("theta_sketch_not", Expr::Function(call)) => (Self::Difference, call),
            (_, expr) => {
                let sketch = Sketch::of(expr, &["ds_hll", "ds_theta"])?;
                return Ok(Self::Sketch(crate::pushdown::place_in(sketches, sketch)));
            }
        };
        let parts = arguments(call).into_iter().skip_while(|it| is_size(it));
        let parts = parts.map(|part| Self::of(part, sketches)).collect::<Result<Vec<_>>>()?;
        if parts.is_empty() { Err(refusal()) } else { Ok(operation(parts)) }
    }

    /// Whether the set contains a value that is in exactly those sketches whose bits are set in `members`.
    fn has(&self, members: usize) -> bool {
        match self {
            Self::Sketch(place) => members >> place & 1 == 1,
            Self::Union(parts) => parts.iter().any(|part| part.has(members)),
            Self::Intersection(parts) => parts.iter().all(|part| part.has(members)),
            Self::Difference(parts) => parts[0].has(members) && !parts[1..].iter().any(|part| part.has(members)),
        }
    }

    /// Expresses the set's size, by inclusion and exclusion, as a weighted sum of the sizes of unions of sketches.
    /// Returns each union as a bit mask of its sketches, with its weight.
    fn as_unions(&self, sketch_count: usize) -> Vec<(usize, i64)> {
        let all = (1 << sketch_count) - 1;
        // A value is missed by exactly the unions of the sketches that lack it. So the weights of all unions within
        // some sketches are known as a sum, from which the Möbius transform gets each weight.
        let mut weights: Vec<_> =
            (0..=all).map(|some| i64::from(self.has(all)) - i64::from(self.has(all ^ some))).collect();
        for bit in (0..sketch_count).map(|place| 1 << place) {
            for union in (0..=all).filter(|union| union & bit != 0) {
                weights[union] -= weights[union ^ bit];
            }
        }
        weights.into_iter().enumerate().filter(|(_, weight)| *weight != 0).collect()
    }
}

impl Rewriter<'_> {
    /// Must run before the arguments of `expr` are rewritten, since a sketch that is met by itself is refused.
    pub(super) fn rewrite_sketches(&mut self, expr: &mut Expr) -> Result<()> {
        let Expr::Function(call) = expr else { return Ok(()) };
        let name = call.name.to_string().to_lowercase();
        let mut arguments = arguments(call);
        let (kind, is_unary) =
            (if name.contains("theta") { SketchKind::Theta } else { SketchKind::Hll }, arguments.len() == 1);
        let quantiles = |sketch: &mut Expr| Sketch::of(sketch, &["ds_quantiles_sketch", "tdigest_generate_sketch"]);
        *expr = match (name.as_str(), &mut arguments[..]) {
            ("hll_sketch_estimate", [set] | [set, _]) | ("theta_sketch_estimate", [set]) => {
                let copy = self.copy(set)?;
                match (self.set_size(kind, copy)?, &mut **set) {
                    (Some(size), _) => size,
                    // The estimate of one aggregate is made where its groups are, so that they can be ranked there.
                    (None, Expr::Function(inner))
                        if is_unary && kind_of_aggregate(&inner.name.to_string().to_lowercase()) == Some(kind) =>
                    {
                        self.make_aggregate(inner, kind, SketchResult::Estimate);
                        take(set)
                    }
                    _ => return Ok(()),
                }
            }
            ("approx_count_distinct_ds_theta" | "approx_count_distinct_ds_hll", [value, sizes @ ..])
                if sizes.iter().all(|it| matches!(it, Expr::Value(_)))
                    && self.sketch_forms.makes_sketches(kind, value, true) =>
            {
                self.make_aggregate(call, kind, SketchResult::Count);
                return Ok(());
            }
            ("ds_theta" | "ds_hll", _) => {
                self.make_aggregate(call, kind, SketchResult::Sketch);
                return Ok(());
            }
            ("ds_get_quantile", [sketch, fraction]) => self.read(&quantiles(sketch)?, QUANTILE, &[fraction])?,
            ("ds_rank", [sketch, value]) => self.read(&quantiles(sketch)?, RANK, &[value])?,
            ("ds_get_quantiles", [sketch, fractions @ ..]) if !fractions.is_empty() => {
                let sketch = quantiles(sketch)?;
                let items = fractions.iter().map(|it| self.read(&sketch, QUANTILE, &[it])).collect::<Result<_>>()?;
                self.list(items)?
            }
            ("ds_cdf", [sketch, splits @ ..]) if !splits.is_empty() => {
                let sketch = quantiles(sketch)?;
                let mut items: Vec<_> =
                    splits.iter().map(|it| self.read(&sketch, RANK, &[it])).collect::<Result<_>>()?;
                items.push(number("1.0".into()));
                self.list(items)?
            }
            // With one number Druid takes it for a count of bins, which would need the values' range first.
            ("ds_histogram", [sketch, splits @ ..]) if splits.len() > 1 => {
                let sketch = quantiles(sketch)?;
                let mut items = vec![self.read(&sketch, "COUNT(CASE WHEN $1 <= $2 THEN 1 END)", &[splits[0]])?];
                for ends in splits.windows(2) {
                    let form = match signed_number(ends[0]).zip(signed_number(ends[1])) {
                        Some((low, high)) if low <= high => BIN,
                        Some(_) => return Err(invalid("the split points of DS_HISTOGRAM must ascend")),
                        None => CHECKED_BIN,
                    };
                    items.push(self.read(&sketch, form, &[ends[0], ends[1]])?);
                }
                items.push(self.read(&sketch, "COUNT(CASE WHEN $1 > $2 THEN 1 END)", &[splits[splits.len() - 1]])?);
                self.list(items)?
            }
            _ => return Ok(()),
        };
        Ok(())
    }

    /// The aggregate `form` over the rows of a sketch. `$1` is the sketch's value, and `others` follow.
    fn read(&mut self, sketch: &Sketch, form: &str, others: &[&Expr]) -> Result<Expr> {
        let arguments = [&sketch.value].into_iter().chain(others.iter().copied()).map(|it| self.copy(it));
        let arguments = arguments.collect::<Result<Vec<_>>>()?;
        let mut aggregate = self.expand(form, arguments)?;
        if let (Expr::Function(call), Some(filter)) = (&mut aggregate, &sketch.filter) {
            call.filter = Some(Box::new(self.copy(filter)?));
        }
        Ok(aggregate)
    }

    /// Druid gives a list of doubles as its JSON text.
    fn list(&mut self, items: Vec<Expr>) -> Result<Expr> {
        let places: Vec<_> = (1..=items.len()).map(|place| format!("CAST(${place} AS DOUBLE)")).collect();
        self.expand(&format!("concat('[', {}, ']')", places.join(", ',', ")), items)
    }

    /// The size of a set in terms of distinct counts. `None` if it is to be computed with sketches.
    fn set_size(&mut self, kind: SketchKind, mut set: Expr) -> Result<Option<Expr>> {
        let mut sketches = Vec::new();
        let Ok(set) = Set::of(&mut set, &mut sketches) else { return Ok(None) };
        if sketches.len() > MAX_SKETCHES || sketches.iter().any(|sketch| sketch.value != sketches[0].value) {
            return Ok(None);
        }
        let unions = set.as_unions(sketches.len());
        if unions.len() > MAX_UNIONS || self.sketch_forms.makes_sketches(kind, &sketches[0].value, unions.len() == 1) {
            return Ok(None);
        }
        // The errors of estimates that are subtracted could exceed the result, so those unions are counted exactly.
        let count =
            if unions.len() == 1 { "approx_count_distinct($1)" } else { &format!("{EXACT_COUNT}(DISTINCT $1)") };
        let mut size = self.expand("0 * COUNT(*)", [])?;
        for (place, (union, weight)) in unions.into_iter().enumerate() {
            let members = sketches.iter().enumerate().filter(|(place, _)| union >> place & 1 == 1);
            let filters: Option<Vec<_>> = members.map(|(_, sketch)| sketch.filter.clone()).collect();
            let either =
                |left, right| Expr::BinaryOp { left: Box::new(left), op: BinaryOperator::Or, right: Box::new(right) };
            let filter = filters.and_then(|filters| filters.into_iter().reduce(either));
            let counted = self.read(&Sketch { value: sketches[0].value.clone(), filter }, count, &[])?;
            size = match (place, weight) {
                (0, 1) => counted,
                _ => self.expand("$1 + $2 * $3", [size, number(weight.to_string()), counted])?,
            };
        }
        self.expand("CAST($1 AS DOUBLE)", [size]).map(Some)
    }
}
