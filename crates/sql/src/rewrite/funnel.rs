//! Turns the conditions of a `FUNNEL` into one long, with a bit for each.

use super::{Rewriter, number, take};
use crate::{functions::funnel, parse::grammar};
use baton_types::scan::Funnel;
use datafusion::{
    error::Result,
    sql::sqlparser::ast::{self, Expr},
};

impl Rewriter<'_> {
    pub(super) fn funnel(&mut self, mut call: ast::Function) -> Result<Expr> {
        let [interval, time, conditions @ ..] = &mut super::arguments(&mut call)[..] else {
            return Err(funnel::misuse());
        };
        let (steps, mut bits) = (conditions.len(), None);
        for (condition, step) in conditions.iter_mut().zip(0..Funnel::MAX_STEPS) {
            let bit = self.expand(&format!("CASE WHEN $1 THEN {} ELSE 0 END", 1_u32 << step), [take(condition)])?;
            bits = Some(match bits {
                Some(earlier) => self.expand("$1 + $2", [earlier, bit])?,
                None => bit,
            });
        }
        let bits = bits.filter(|_| steps <= Funnel::MAX_STEPS as usize).ok_or_else(funnel::misuse)?;
        let mut rewritten = grammar::call(funnel::NAME, [take(interval), number(steps.to_string()), take(time), bits]);
        if let Expr::Function(it) = &mut rewritten {
            (it.filter, it.over) = (call.filter, call.over);
        }
        Ok(rewritten)
    }
}
