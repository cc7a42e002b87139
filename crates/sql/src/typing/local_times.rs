//! `AT TIME ZONE`, and what functions do with the [local times](Type::Local) that it gives.
//!
//! A local time is kept as the instant at which clocks in UTC show it. So it is cut, moved and written by the calendar of UTC, and
//! the query's zone comes in only where an instant is needed.

use super::{
    Calendar, Operand,
    Type::{self, *},
    retyped, spelled,
};
use crate::{
    error::invalid,
    functions::{
        Scalar,
        time::{FROM_LOCAL_TIME, LOCAL_TIME, LOCAL_TO_CHAR, TO_CHAR},
    },
};
use baton_types::scan::Call;
use datafusion::{
    common::DFSchema,
    error::Result,
    logical_expr::{Cast, Expr, ScalarUDFImpl, cast},
};
use std::mem;

impl Calendar {
    /// An instant gives a local time, and the other way round.
    pub(super) fn at_time_zone(time: Operand, zone: Expr) -> Result<Expr> {
        match time.kind {
            Local => Ok(Self::UTC.call(FROM_LOCAL_TIME, vec![retyped(time.expr, Time), zone])),
            Time | Text | Null => Ok(retyped(Self::UTC.call(LOCAL_TIME, vec![time.to(Time).expr, zone]), Local)),
            _ => Err(invalid("AT TIME ZONE takes a time; cast a date to TIMESTAMP for its start in that zone")),
        }
    }

    /// Takes a cast to `TIMESTAMP` as one to a local time.
    pub(super) fn without_zone(mut written: Expr, schema: &DFSchema) -> Expr {
        // Through an instant, a time that the clocks of the query's zone skip would change.
        if let Expr::ScalarFunction(named) = &mut written
            && let [Expr::Cast(Cast { expr: value, .. }), label] = &mut named.args[..]
            && spelled(label).is_some_and(|it| it.starts_with("CAST "))
            && matches!(Type::of_expr(value, schema), Text | Date | Midnight)
        {
            written = mem::take(value);
        }
        cast(written, Local.arrow())
    }

    /// Plans a call whose times are local ones, or texts and dates beside those. `None` for any other.
    pub(super) fn call_on_local_times(function: &Scalar, arguments: &mut Vec<Expr>, schema: &DFSchema) -> Option<Expr> {
        // A call that names a zone takes an instant.
        if Call::zone_place(function.name()).is_some_and(|place| place < arguments.len()) {
            return None;
        }
        let times = arguments.iter_mut().enumerate().filter(|(place, _)| function.takes_time_at(*place));
        let (kinds, times): (Vec<_>, Vec<_>) = times.map(|(_, it)| (Type::of_expr(it, schema), it)).unzip();
        if !kinds.contains(&Local) || kinds.contains(&Time) {
            return None;
        }
        times.into_iter().for_each(|time| *time = retyped(cast(mem::take(time), Local.arrow()), Time));
        let name = if function.name() == TO_CHAR { LOCAL_TO_CHAR } else { function.name() };
        let (gives, call) = (function.return_type(&[]).ok()?, Self::UTC.call(name, mem::take(arguments)));
        Some(if Type::of(&gives) == Time { retyped(call, Local) } else { call })
    }
}
