//! Chooses what `GENERATE_SERIES` counts, by the types of its arguments.

use super::{Calendar, Operand, Type::*, intervals, list_of, retyped, retyped_as, spelled};
use crate::{
    error::invalid,
    functions::series::{OF_LONGS, OF_TIMES},
};
use datafusion::{
    common::DFSchema,
    error::Result,
    logical_expr::{Expr, lit},
};

impl Calendar {
    /// An array of the series' values.
    pub(super) fn series(self, mut arguments: Vec<Expr>, schema: &DFSchema) -> Result<Expr> {
        let misuse = || invalid("GENERATE_SERIES takes two or three whole numbers, or two times and an interval");
        self.read_timestamps_by_clock(arguments.iter_mut().collect(), schema);
        let mut arguments: Vec<_> = arguments.into_iter().map(|it| Operand::new(it, schema)).collect();
        if arguments.len() == 2 {
            arguments.push(Operand::new(lit(1_i64), schema));
        }
        let [start, end, step]: [Operand; 3] = arguments.try_into().map_err(|_| misuse())?;
        let ends = [start.kind, end.kind];
        if [start.kind, end.kind, step.kind].iter().all(|it| matches!(it, Long | DayCount | Null)) {
            let call = Self::UTC.call(OF_LONGS, [start, end, step].map(|it| it.assumed(Long).expr).into());
            return Ok(retyped_as(call, list_of(Long.arrow())));
        }
        let step = match step.kind {
            _ if !ends.iter().all(|it| it.is_day_or_time() || matches!(it, Text | Null)) => return Err(misuse()),
            Text if let Some(words) = spelled(&step.expr) => intervals::literal(intervals::in_words(words)?),
            Text | Null => intervals::of_text(step.assumed(Text).expr),
            Days | Duration | Interval => step.expr,
            _ => return Err(misuse()),
        };
        let (calendar, kind) =
            if ends.contains(&Local) && !ends.contains(&Time) { (Self::UTC, Local) } else { (self, Time) };
        let ends = [start, end].map(|it| if it.kind == Null { it.assumed(Time) } else { it });
        let ends = ends.map(|it| retyped(it.to(kind).expr, Time));
        let arguments = ends.into_iter().chain(calendar.parts_of(&step, schema)?).collect();
        Ok(retyped_as(calendar.call(OF_TIMES, arguments), list_of(kind.arrow())))
    }
}
