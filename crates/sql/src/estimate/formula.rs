//! Carries bounds through a query's arithmetic on its aggregates.
//!
//! Spans add up where independent errors would partly cancel, so a result's bounds hold as often as those of its inputs.
//! Only a ratio of two totals is treated as a whole, since there the spans would be far too wide.

use super::{estimator::Evidence, span::Span};
use crate::functions::{
    CHECKED, canonical,
    numeric::{NONZERO, ROUNDED_RATIO},
};
use baton_types::scan::Operator;
use datafusion::{
    arrow::{
        array::{Float64Array, RecordBatch},
        datatypes::DataType,
    },
    common::{
        DFSchema, ScalarValue,
        tree_node::{Transformed, TransformedResult, TreeNode},
    },
    error::Result,
    functions::expr_fn::nullif,
    logical_expr::{self, BinaryExpr, Case, Expr, ExprSchemable, expr::ScalarFunction, lit},
    physical_expr::PhysicalExpr,
};
use std::{collections::BTreeSet, sync::Arc};

type Function = fn(f64) -> f64;

/// Functions of one number that never decrease.
const RISING: [(&str, Function); 8] = [
    ("floor", f64::floor),
    ("ceil", f64::ceil),
    ("sqrt", f64::sqrt),
    ("cbrt", f64::cbrt),
    ("exp", f64::exp),
    ("ln", f64::ln),
    ("log2", f64::log2),
    ("log10", f64::log10),
];

/// An expression over estimated aggregates, in a form that can compute both its value and its bounds.
pub struct Formula {
    /// Computes the estimate itself. See [`Translator::null_for_zero_divisors`].
    pub value: Arc<dyn PhysicalExpr>,
    root: Node,
    /// The subexpressions that are evaluated directly on the groups' values, without bounds.
    terms: Vec<Arc<dyn PhysicalExpr>>,
    /// The indices of the aggregates that the formula reads.
    pub aggregates: BTreeSet<usize>,
    /// The dividend and divisor of each [`Node::Ratio`].
    pub ratios: Vec<(usize, usize)>,
}

enum Node {
    Aggregate(usize),
    Constant(Span),
    Term(usize),
    Ratio {
        factor: f64,
        dividend: usize,
        divisor: usize,
    },
    Arithmetic(Box<Node>, Operator, Box<Node>),
    Rising(Function, Box<Node>),
    /// A value that is rounded, up or down, to a multiple of the given step.
    Rounded(f64, Box<Node>),
    Abs(Box<Node>),
    Case(Vec<(Test, Node)>, Box<Node>),
}

/// A condition of a `CASE`. Bounds may leave open whether it holds of the true values.
enum Test {
    /// A term that reads no estimate.
    Term(usize),
    /// An `IS NULL` (`wanted` is true) or `IS NOT NULL` on an estimate. The term `has_value` tells whether the estimate
    /// is not null, in which case the true value is not null either.
    Null {
        has_value: usize,
        wanted: bool,
    },
    Compare {
        left: Node,
        right: Node,
        if_less: bool,
        if_greater: bool,
    },
    Open,
}

/// Translates expressions over a query's groups.
pub struct Translator<'a> {
    pub schema: &'a DFSchema,
    /// For a column of `schema` that may be estimated: its place among the aggregates.
    pub estimable: &'a dyn Fn(&Expr) -> Option<usize>,
}

impl Translator<'_> {
    pub fn reads_estimate(&self, expr: &Expr) -> bool {
        expr.column_refs().into_iter().any(|column| (self.estimable)(&Expr::Column(column.clone())).is_some())
    }

    /// Translates `expr`. Returns `None` if bounds cannot be computed for it.
    pub fn formula(&self, expr: &Expr) -> Option<Formula> {
        let (root, terms) = (Node::Constant(Span::ALL), Vec::new());
        let value = super::compile(&self.null_for_zero_divisors(expr).ok()?, self.schema).ok()?;
        let mut formula = Formula { value, root, terms, aggregates: BTreeSet::new(), ratios: Vec::new() };
        formula.root = self.node(expr, &mut formula)?;
        Some(formula)
    }

    /// An estimated divisor can be zero where the true one is not. The quotient is then null, and does not fail the query.
    fn null_for_zero_divisors(&self, expr: &Expr) -> Result<Expr> {
        use logical_expr::Operator::{Divide, Modulo};
        let guard = |mut term: Expr| {
            let divisor = match &mut term {
                Expr::ScalarFunction(call) if call.name() == NONZERO => call.args.first_mut(),
                Expr::ScalarFunction(call) if call.name() == ROUNDED_RATIO => call.args.get_mut(2),
                Expr::BinaryExpr(BinaryExpr { op: Divide | Modulo, right, .. }) => Some(&mut **right),
                Expr::ScalarFunction(call) if matches!(call.name(), "divide" | "remainder") => call.args.last_mut(),
                _ => None,
            };
            if let Some(divisor) = divisor.filter(|divisor| self.reads_estimate(divisor)) {
                let zero = lit(ScalarValue::new_zero(&divisor.get_type(self.schema)?)?);
                *divisor = nullif(std::mem::take(divisor), zero);
            }
            Ok(Transformed::yes(term))
        };
        expr.clone().transform_up(guard).data()
    }

    fn term(&self, expr: &Expr, formula: &mut Formula) -> Option<usize> {
        formula.terms.push(super::compile(expr, self.schema).ok()?);
        Some(formula.terms.len() - 1)
    }

    fn node(&self, expr: &Expr, formula: &mut Formula) -> Option<Node> {
        let kind = expr.get_type(self.schema).ok().filter(DataType::is_numeric)?;
        if let Some(place) = (self.estimable)(expr) {
            formula.aggregates.insert(place);
            return Some(Node::Aggregate(place));
        }
        let node = match expr {
            Expr::Literal(value, _) => Node::Constant(number(value).map_or(Span::EMPTY, Span::point)),
            _ if !self.reads_estimate(expr) => Node::Term(self.term(expr, formula)?),
            Expr::Cast(logical_expr::Cast { expr: value, .. })
            | Expr::TryCast(logical_expr::TryCast { expr: value, .. }) => {
                let node = self.node(value, formula)?;
                if kind.is_integer() { Node::Rounded(1.0, node.into()) } else { node }
            }
            Expr::Negative(value) => Node::Arithmetic(
                Node::Constant(Span::point(-1.0)).into(),
                Operator::Multiply,
                self.node(value, formula)?.into(),
            ),
            Expr::BinaryExpr(BinaryExpr { left, op, right }) => {
                self.arithmetic(left, CHECKED.iter().find(|it| it.0 == *op)?.2, right, formula)?
            }
            Expr::Case(case) => self.case(case, formula)?,
            Expr::ScalarFunction(call) => self.call(call, formula)?,
            _ => return None,
        };
        Some(node)
    }

    fn arithmetic(&self, left: &Expr, operator: Operator, right: &Expr, formula: &mut Formula) -> Option<Node> {
        let (left, right) = (self.node(left, formula)?, self.node(right, formula)?);
        if let (Operator::Divide, Some((above, dividend)), Some((below, divisor))) =
            (operator, left.multiple(), right.multiple())
            && below != 0.0
        {
            formula.ratios.push((dividend, divisor));
            return Some(Node::Ratio { factor: above / below, dividend, divisor });
        }
        Some(Node::Arithmetic(left.into(), operator, right.into()))
    }

    fn call(&self, call: &ScalarFunction, formula: &mut Formula) -> Option<Node> {
        Some(match (call.name(), &call.args[..]) {
            (canonical::NAME | NONZERO, [value]) | ("nullif", [value, _]) => self.node(value, formula)?,
            (ROUNDED_RATIO, [long, factor, divisor, _]) => {
                let ratio = self.arithmetic(long, Operator::Divide, divisor, formula)?;
                let product = Node::Arithmetic(ratio.into(), Operator::Multiply, self.node(factor, formula)?.into());
                Node::Rounded(1.0, product.into())
            }
            ("abs", [value]) => Node::Abs(self.node(value, formula)?.into()),
            ("round" | "trunc", [value]) => Node::Rounded(1.0, self.node(value, formula)?.into()),
            ("round" | "trunc", [value, Expr::Literal(digits, _)]) => {
                Node::Rounded(10_f64.powf(-number(digits)?), self.node(value, formula)?.into())
            }
            (name, [value]) => {
                Node::Rising(RISING.iter().find(|it| it.0 == name)?.1, self.node(value, formula)?.into())
            }
            (name, [left, right]) => {
                let operator = CHECKED.iter().find(|it| it.1 == name)?.2;
                let node = self.arithmetic(left, operator, right, formula)?;
                if operator == Operator::Divide { Node::Rising(f64::trunc, node.into()) } else { node }
            }
            _ => return None,
        })
    }

    fn case(&self, case: &Case, formula: &mut Formula) -> Option<Node> {
        let mut branches = Vec::new();
        for (when, then) in &case.when_then_expr {
            let when = case.expr.clone().map_or(*when.clone(), |subject| Expr::eq(*subject, *when.clone()));
            branches.push((self.test(&when, formula)?, self.node(then, formula)?));
        }
        let otherwise = case.else_expr.as_ref().map_or(Some(Node::Constant(Span::EMPTY)), |it| self.node(it, formula));
        Some(Node::Case(branches, otherwise?.into()))
    }

    fn test(&self, expr: &Expr, formula: &mut Formula) -> Option<Test> {
        use logical_expr::Operator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
        formula
            .aggregates
            .extend(expr.column_refs().into_iter().filter_map(|it| (self.estimable)(&Expr::Column(it.clone()))));
        Some(match expr {
            _ if !self.reads_estimate(expr) => Test::Term(self.term(expr, formula)?),
            Expr::IsNull(value) | Expr::IsNotNull(value) => {
                let has_value = self.term(&value.clone().is_not_null(), formula)?;
                Test::Null { has_value, wanted: matches!(expr, Expr::IsNull(_)) }
            }
            Expr::BinaryExpr(BinaryExpr { left, op: op @ (Eq | NotEq | Lt | LtEq | Gt | GtEq), right }) => {
                Test::Compare {
                    left: self.node(left, formula)?,
                    right: self.node(right, formula)?,
                    if_less: matches!(op, NotEq | Lt | LtEq),
                    if_greater: matches!(op, NotEq | Gt | GtEq),
                }
            }
            _ => Test::Open,
        })
    }
}

fn number(value: &ScalarValue) -> Option<f64> {
    if let Ok(ScalarValue::Float64(number)) = value.cast_to(&DataType::Float64) { number } else { None }
}

impl Formula {
    /// Returns the index of the aggregate, if the formula is a single aggregate and nothing more.
    pub fn as_aggregate(&self) -> Option<usize> {
        if let Node::Aggregate(place) = self.root { Some(place) } else { None }
    }

    /// The bounds for each row of `groups`, which go with those of `evidence` and of `z`.
    pub fn bounds(&self, evidence: &Evidence, groups: &RecordBatch, z: &[f64]) -> Result<Vec<Span>> {
        // A term that fails, in a branch of a CASE that is not taken, leaves the bounds open.
        let term = |term: &Arc<dyn PhysicalExpr>| super::doubles(&super::evaluate(term, groups).ok()?).ok();
        let terms: Vec<_> = self.terms.iter().map(term).collect();
        Ok(z.iter().enumerate().map(|(row, z)| Row { evidence, terms: &terms, row, z: *z }.span(&self.root)).collect())
    }

    /// The bounds for the first row of `evidence`, whatever its keys are.
    pub fn bounds_without_keys(&self, evidence: &Evidence, z: f64) -> Span {
        Row { evidence, terms: &vec![None; self.terms.len()], row: 0, z }.span(&self.root)
    }
}

impl Node {
    /// If the node is a constant times an aggregate, returns the constant and the aggregate's index.
    fn multiple(&self) -> Option<(f64, usize)> {
        match self {
            Self::Aggregate(place) => Some((1.0, *place)),
            Self::Arithmetic(left, Operator::Multiply, right) => match (&**left, &**right) {
                (Self::Constant(factor), other) | (other, Self::Constant(factor)) if factor.is_finite() => {
                    other.multiple().map(|(inner, place)| (inner * factor.low, place))
                }
                _ => None,
            },
            _ => None,
        }
    }
}

struct Row<'a> {
    evidence: &'a Evidence<'a>,
    /// `None` for a term whose values are unknown.
    terms: &'a [Option<Float64Array>],
    row: usize,
    z: f64,
}

impl Row<'_> {
    fn term(&self, place: usize) -> Span {
        self.terms[place].as_ref().map_or(Span::ALL, |values| super::span_at(values, self.row))
    }

    fn span(&self, node: &Node) -> Span {
        match node {
            Node::Aggregate(place) => self.evidence.bounds(*place, self.row, self.z),
            Node::Constant(span) => *span,
            Node::Term(place) => self.term(*place),
            Node::Ratio { factor, dividend, divisor } => {
                self.evidence.ratio_bounds(*dividend, *divisor, self.row, self.z).scaled(*factor)
            }
            Node::Arithmetic(left, operator, right) => self.span(left).combine(*operator, self.span(right)),
            Node::Rising(function, value) => self.span(value).map(function),
            Node::Rounded(step, value) => {
                let (span, steps) = (self.span(value), 1.0 / step);
                span.map(|it| (it * steps).floor() / steps).hull(span.map(|it| (it * steps).ceil() / steps))
            }
            Node::Abs(value) => self.span(value).abs(),
            Node::Case(branches, otherwise) => {
                let mut possible = Span::EMPTY;
                for (when, then) in branches {
                    match self.holds(when) {
                        Some(true) => return possible.hull(self.span(then)),
                        Some(false) => {}
                        None => possible = possible.hull(self.span(then)),
                    }
                }
                possible.hull(self.span(otherwise))
            }
        }
    }

    /// Returns whether the predicate holds for the true values, or `None` if the bounds allow both outcomes.
    fn holds(&self, test: &Test) -> Option<bool> {
        let is_true = |term: usize| Some(self.term(term)).filter(|it| *it != Span::ALL).map(|it| it.contains(1.0));
        match test {
            Test::Term(term) => is_true(*term),
            Test::Null { has_value, wanted } => is_true(*has_value)?.then_some(!wanted),
            Test::Compare { left, right, if_less, if_greater } => match (self.span(left), self.span(right)) {
                (left, right) if left.is_empty() || right.is_empty() => Some(false),
                (left, right) if left.high < right.low => Some(*if_less),
                (left, right) if left.low > right.high => Some(*if_greater),
                _ => None,
            },
            Test::Open => None,
        }
    }
}
