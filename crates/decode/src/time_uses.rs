//! What a formula does with a time that a load has read from a plain number. The number may have been epoch seconds, which
//! matters unless the formula converts it.

use baton_types::{
    ColumnType, Value,
    scan::{Expr, Filter, Operator},
};
use std::cell::Cell;

/// What an expression makes of the time. Of several uses in one expression, the greatest counts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum TimeUse {
    /// Its value does not matter.
    Unread,
    /// It gives the time itself, or something in its place.
    Kept,
    /// It compares the time with a constant, which may be to tell seconds from milliseconds.
    Tested,
    /// It gives the time's number, perhaps shifted or as text.
    Count,
    /// It gives something else that follows from the time, such as its year.
    Derived,
    /// It reads the time's number in another way.
    Converted,
}

impl TimeUse {
    /// `of_column` gives the use that a column of the expression stands for.
    pub fn of(expr: &Expr, of_column: &dyn Fn(&str) -> Self) -> Self {
        let of = |it: &Expr| Self::of(it, of_column);
        match expr {
            Expr::Column(column) => of_column(&column.name),
            Expr::Literal(..) | Expr::TimeFloor(_) | Expr::Sample(_) => Self::Unread,
            Expr::ToDouble(inner) => of(inner),
            Expr::Arithmetic(left, operator, right) => match (of(left).max(of(right)), operator) {
                (Self::Count, Operator::Multiply) if has_thousands(left) || has_thousands(right) => Self::Converted,
                (used, Operator::Divide | Operator::Remainder) => used.derived(),
                (used, _) => used,
            },
            Expr::Case(branches, otherwise) => {
                let values = branches.iter().map(|(_, value)| of(value)).fold(of(otherwise), Self::max);
                let tests = branches.iter().map(|(when, _)| Self::of_filter(when, of_column)).fold(values, Self::max);
                if (values, tests) == (Self::Kept, Self::Tested) { values } else { tests }
            }
            Expr::Call(call) => {
                let of_argument = |argument: &Expr| match (of(argument), &*call.name) {
                    (Self::Kept | Self::Count, "timestamp_to_millis" | "millis_to_timestamp") => Self::Count,
                    (used, name) if argument.kind() == ColumnType::Timestamp || name == "add_interval" => {
                        used.derived()
                    }
                    (Self::Count, _) if call.kind == ColumnType::Timestamp => Self::Converted,
                    (used, _) => used,
                };
                call.arguments.iter().map(of_argument).fold(Self::Unread, Self::max)
            }
        }
    }

    fn of_filter(filter: &Filter, of_column: &dyn Fn(&str) -> Self) -> Self {
        let greatest = Cell::new(Self::Unread);
        let note = |used: Self| greatest.set(greatest.get().max(used));
        let mut of_value = |value: &Expr| {
            match (Self::of(value, of_column), filter) {
                (_, Filter::IsNull(_)) => {}
                (Self::Kept | Self::Tested | Self::Count, Filter::In(..) | Filter::Range(..)) => note(Self::Tested),
                (used, _) => note(used.derived()),
            }
            Some(value.clone())
        };
        filter.map_children(&mut of_value, &mut |part| {
            note(Self::of_filter(part, of_column));
            Some(Filter::TRUE)
        });
        greatest.get()
    }

    /// The use that a value makes which follows from one with this use.
    pub fn derived(self) -> Self {
        if matches!(self, Self::Kept | Self::Count) { Self::Derived } else { self }
    }
}

/// Whether it has the constant that turns seconds into milliseconds.
fn has_thousands(factor: &Expr) -> bool {
    let mut has = false;
    factor.walk(&mut |part| {
        has |= match part {
            Expr::Literal(Value::Long(long), _) => *long == 1_000,
            Expr::Literal(Value::Double(double), _) => *double == 1_000.0,
            _ => false,
        }
    });
    has
}
