//! A call of a scalar function, evaluated a batch at a time by the kernel that the process has installed.

use super::{
    Columns,
    batch::Batch,
    bound_expr::BoundExpr,
    cost::{self, RowCost},
};
use crate::{error::Result, vector::Vector};
use baton_types::{
    ColumnType,
    functions::{self, Kernel, WorstCase},
    scan::{Call, Expr},
};

pub(crate) struct BoundCall<'a> {
    kernel: Box<dyn Kernel>,
    /// The arguments that are not literals.
    columns: Vec<(BoundExpr<'a>, ColumnType)>,
    kind: ColumnType,
    worst: WorstCase,
}

impl<'a> BoundCall<'a> {
    pub fn bind(call: &'a Call, input: Columns<'a>) -> Result<Self> {
        let kernel = functions::kernel(call)?;
        let computed = call.arguments.iter().filter(|argument| !matches!(argument, Expr::Literal(..)));
        let columns = computed.map(|it| Ok((BoundExpr::bind(it, input)?, it.kind()))).collect::<Result<Vec<_>>>()?;
        let longest: Vec<_> = columns.iter().map(|(bound_expr, _)| bound_expr.longest()).collect();
        Ok(Self { worst: kernel.worst_case(&longest), kernel, columns, kind: call.kind })
    }

    pub fn longest(&self) -> usize {
        self.worst.longest
    }

    pub fn add_cost(&mut self, cost: &mut RowCost) {
        self.columns.iter_mut().for_each(|(bound_expr, _)| bound_expr.add_cost(cost));
        // The result is made as an array, with room to grow, and then copied.
        cost.add(self.worst.nanos, 3 * (self.worst.longest + size_of::<i64>()));
        cost.add_metered(self.worst.nanos);
        cost.may_overrun |= self.kernel.may_overrun();
    }

    pub fn eval(&mut self, batch: &Batch, to: &mut Vector) -> Result<()> {
        if batch.len() == 0 {
            to.reset(self.kind);
            return Ok(());
        }
        let mut arrays = Vec::with_capacity(self.columns.len());
        for (bound_expr, kind) in &mut self.columns {
            bound_expr.eval(batch, to)?;
            arrays.push(std::mem::take(to).into_arrow(*kind)?);
        }
        cost::meter(batch.len(), self.worst.nanos);
        *to = Vector::from_arrow(&self.kernel.apply(arrays, batch.len())?, self.kind);
        debug_assert!(to.longest() <= self.worst.longest, "a function gave a longer string than it said it could");
        Ok(())
    }
}
