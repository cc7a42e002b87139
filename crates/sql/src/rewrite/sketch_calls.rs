//! Druid's functions of theta sketches and HLLs, where [those are really made](super::sketch_forms).

use super::{Now, Rewriter, arguments, digits, sketch_forms::LABEL, string, take, text};
use crate::{
    error::{invalid, unsupported},
    functions::{NAMED, sketch_values},
    parse::grammar,
    pushdown::has_functions_of_0_5,
    typing::as_sketch,
};
use baton_types::datasketch::{SketchKind, SketchResult, Sketching};
use datafusion::{
    error::Result,
    sql::sqlparser::ast::{self, Expr, FunctionArguments, Ident},
};

/// The kind of sketch that the aggregate of this name gives.
pub(super) fn kind_of_aggregate(name: &str) -> Option<SketchKind> {
    SketchKind::ALL.into_iter().find(|kind| name.strip_prefix("ds_") == Some(kind.name()))
}

/// Whether [`Rewriter::sketch_call`] takes calls of this function.
pub(super) fn is_of_sketches(name: &str) -> bool {
    kind_of_aggregate(name).is_some()
        || sketch_values::defines(name)
        || matches!(name, "decode_base64_complex" | "complex_decode_base64")
}

/// Whether an operand is one of those before the sketches, which say how large the result may be and in which form.
pub(super) fn is_size(operand: &Expr) -> bool {
    digits(operand).or(text(operand)).is_some_and(|it| it.starts_with("HLL_") || it.parse::<f64>().is_ok())
}

fn drop_arguments(call: &mut ast::Function, places: impl std::ops::RangeBounds<usize>) {
    if let FunctionArguments::List(list) = &mut call.args {
        list.args.drain(places);
        list.duplicate_treatment = None;
    }
}

impl Rewriter<'_> {
    /// Makes a call whose first argument is a value to be sketched one of the aggregate that gives `result`.
    pub(super) fn make_aggregate(&self, call: &mut ast::Function, kind: SketchKind, result: SketchResult) {
        let Some(value) = arguments(call).into_iter().next() else { return };
        if self.sketch_forms.is_probe {
            let label = string(format!("{LABEL}{value}"));
            *value = grammar::call(NAMED, [take(value), label]);
        }
        call.name = vec![Ident::new(Sketching { kind, of_sketches: false, result }.name())].into();
        // The others only size the sketch.
        drop_arguments(call, 1..);
    }

    /// Gives the result of a call the type of a sketch, if it is one.
    pub(super) fn sketch_call(&mut self, name: &str, mut call: ast::Function) -> Result<Expr> {
        if !has_functions_of_0_5() {
            return Err(unsupported("a sketch is not a value until `baton upgrade finish` has been run"));
        }
        let kind = match &mut arguments(&mut call)[..] {
            [kind, bytes] if name.contains("base64") => {
                let kind = match text(kind).unwrap_or_default() {
                    "thetaSketch" | "thetaSketchBuild" | "thetaSketchMerge" => SketchKind::Theta,
                    "HLLSketch" | "HLLSketchBuild" | "HLLSketchMerge" => SketchKind::Hll,
                    _ => return Err(invalid("the type of a complex value is 'thetaSketch' or 'HLLSketch'")),
                };
                return Ok(grammar::call(
                    &as_sketch(kind),
                    [grammar::call(sketch_values::checked(kind), [take(bytes)])],
                ));
            }
            [Expr::Value(first), _, ..]
                if matches!((&first.value, self.now), (ast::Value::Placeholder(_), Now::Slot(_))) =>
            {
                return Err(unsupported("the size of a sketch must be known"));
            }
            operands @ [_, _, ..] if name.contains("_sketch_") => {
                let sizes = operands.iter().take_while(|it| is_size(it)).count();
                drop_arguments(&mut call, ..sizes);
                sketch_values::kind_given_by(name)
            }
            _ => kind_of_aggregate(name).or_else(|| sketch_values::kind_given_by(name)),
        };
        let call = Expr::Function(call);
        Ok(match kind {
            Some(kind) => grammar::call(&as_sketch(kind), [call]),
            None => call,
        })
    }
}
