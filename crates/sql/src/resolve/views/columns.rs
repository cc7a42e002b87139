//! Shows a view's text the columns that its tables had when the view was made.
//!
//! So each `*`, `NATURAL` join, position and bare name in it means what it meant then, however deep it lies.

use crate::{error::invalid, parse::bounds, typing::planned_schema};
use baton_types::{DRAW, ViewSpec};
use datafusion::{
    arrow::datatypes::{DataType, Schema, SchemaRef},
    common::{Column, TableReference},
    error::{DataFusionError, Result},
    logical_expr::{
        ColumnarValue, Expr, LogicalPlan, LogicalPlanBuilder, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
        TableSource, Volatility,
    },
};
use std::{borrow::Cow, sync::Arc};

/// The table or view `name`, as `view` knows it.
pub fn as_known_to(view: &ViewSpec, name: &str, source: Arc<dyn TableSource>) -> Result<Arc<dyn TableSource>> {
    let Some(known) = view.known_columns.get(name) else { return Ok(source) };
    let present = source.schema();
    let names = present.fields().iter().map(|field| field.name()).filter(|name| *name != DRAW);
    if names.eq(known.iter().map(|column| &column.name)) {
        return Ok(source);
    }
    let find = |column: &str| present.column_with_name(column).map(|_| Expr::Column(Column::from_name(column)));
    let columns = known.iter().map(|column| {
        find(&column.name).unwrap_or_else(|| {
            let gone = Gone {
                message: format!("in the view {}: there is no column {} in {name} any more", view.name, column.name),
                kind: planned_schema(&Schema::new(vec![column.kind.field(&column.name)])).field(0).data_type().clone(),
                signature: Signature::nullary(Volatility::Stable),
            };
            ScalarUDF::from(gone).call(Vec::new()).alias(&column.name)
        })
    });
    let rows = LogicalPlanBuilder::scan(TableReference::bare(name), source, None)?;
    Ok(Arc::new(Projected(rows.project(columns.chain(find(DRAW)))?.build()?)))
}

/// Fails if a plan from which the unused columns have been dropped still needs one that is gone.
pub fn require_present(plan: &LogicalPlan) -> Result<()> {
    let mut outcome = Ok(());
    bounds::for_each_term(plan, |term| {
        if let Expr::ScalarFunction(call) = term
            && let Some(gone) = call.func.inner().downcast_ref::<Gone>()
        {
            outcome = Err(gone.error());
        }
    })?;
    outcome
}

struct Projected(LogicalPlan);

impl TableSource for Projected {
    fn schema(&self) -> SchemaRef {
        self.0.schema().inner().clone()
    }

    fn get_logical_plan(&self) -> Option<Cow<'_, LogicalPlan>> {
        Some(Cow::Borrowed(&self.0))
    }
}

/// Keeps the place of a column that has been dropped, so that those after it do not move up.
#[derive(Debug, PartialEq, Eq, Hash)]
struct Gone {
    message: String,
    kind: DataType,
    signature: Signature,
}

impl Gone {
    fn error(&self) -> DataFusionError {
        invalid(self.message.clone())
    }
}

impl ScalarUDFImpl for Gone {
    fn name(&self) -> &str {
        "dropped column"
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(self.kind.clone())
    }

    fn invoke_with_args(&self, _: ScalarFunctionArgs) -> Result<ColumnarValue> {
        Err(self.error())
    }
}
