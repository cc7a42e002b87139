//! Chooses what a function of sketches computes, by the type of its argument.

use super::{Type, is_nested, retyped};
use crate::{
    error::invalid,
    functions::{self, APPROX_DISTINCT, sketch_union, sketch_values},
};
use baton_types::datasketch::{SketchResult, Sketching};
use datafusion::{
    common::DFSchema,
    error::Result,
    logical_expr::{AggregateUDF, Expr, ExprSchemable, WindowFunctionDefinition},
};
use std::{mem, sync::Arc};

/// The arguments of `term` must not be lowered yet.
pub fn choose_function(term: &mut Expr, schema: &DFSchema) -> Result<()> {
    match term {
        Expr::AggregateFunction(it) => aggregate(&mut it.func, &mut it.params.args, &mut it.params.distinct, schema),
        Expr::WindowFunction(it) => {
            let WindowFunctionDefinition::AggregateUDF(function) = &mut it.fun else { return Ok(()) };
            aggregate(function, &mut it.params.args, &mut it.params.distinct, schema)
        }
        // The planner has cast whatever is not a scalar to its text. A cast that the query wrote is inside a label.
        Expr::ScalarFunction(call) if let Some(of_json) = sketch_values::for_json(call.name()) => {
            let [Expr::Cast(cast)] = &mut call.args[..] else { return Ok(()) };
            let given = cast.expr.get_type(schema)?;
            if let Type::Sketch(_) = Type::of(&given) {
                return Err(invalid(format!(
                    "{} takes a plain value, and not a sketch",
                    call.func.name().to_uppercase()
                )));
            }
            if is_nested(&given) {
                *term = functions::call(of_json, None, vec![retyped(mem::take(&mut cast.expr), Type::Text)]);
            }
            Ok(())
        }
        _ => Ok(()),
    }
}

fn aggregate(
    function: &mut Arc<AggregateUDF>,
    arguments: &mut [Expr],
    is_distinct: &mut bool,
    schema: &DFSchema,
) -> Result<()> {
    let (asked, name) = (sketch_union::of(function), function.name());
    let counts_exactly = name == "count" && *is_distinct;
    let ([value], true) = (arguments, asked.is_some() || counts_exactly || name == APPROX_DISTINCT) else {
        return Ok(());
    };
    let given = value.get_type(schema)?;
    let how = match (asked, Type::of(&given)) {
        (None, Type::Sketch(_)) if counts_exactly => {
            return Err(invalid("a sketch's values cannot be counted exactly; write APPROX_COUNT_DISTINCT(x)"));
        }
        (None, Type::Sketch(kind)) => Sketching { kind, of_sketches: true, result: SketchResult::Count },
        (Some(how), Type::Sketch(kind)) if kind == how.kind => Sketching { of_sketches: true, ..how },
        (Some(how), Type::Sketch(kind)) => {
            return Err(invalid(format!("a sketch of the type {} cannot be read as {}", kind.name(), how.kind.name())));
        }
        (Some(how), _) if is_nested(&given) => {
            let text = retyped(mem::take(value), Type::Text);
            *value = functions::call(sketch_values::of_json(how.kind), None, vec![text]);
            Sketching { of_sketches: true, ..how }
        }
        (Some(_), other) if other.is_interval() => return Err(invalid("a sketch cannot be made of intervals")),
        _ => return Ok(()),
    };
    (*function, *is_distinct) = (sketch_union::aggregate(how), false);
    Ok(())
}
