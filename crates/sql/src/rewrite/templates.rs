//! PostgreSQL's `TO_TIMESTAMP(text, template)` and `TO_DATE`, in which Superset writes the ends of every window.

use super::{Rewriter, string};
use crate::{error::unsupported, functions::time::WITHOUT_OFFSET, parse::grammar};
use datafusion::{
    error::Result,
    sql::sqlparser::ast::{CastKind, DataType, Expr, TimezoneInfo},
};

/// The templates whose texts a cast can read, each with the unit below which it ignores the rest of the text.
const TEMPLATES: [(&str, Option<&str>); 5] = [
    ("YYYY-MM-DD", Some("day")),
    ("YYYY-MM-DD HH24:MI", Some("minute")),
    ("YYYY-MM-DD HH24:MI:SS", Some("second")),
    ("YYYY-MM-DD HH24:MI:SS.MS", None),
    ("YYYY-MM-DD HH24:MI:SS.US", None),
];

impl Rewriter<'_> {
    pub(super) fn read_by_template(&mut self, text: Expr, template: &Expr) -> Result<Expr> {
        let Some((_, unit)) = TEMPLATES.iter().find(|(known, _)| *template == string((*known).into())) else {
            return Err(unsupported(format!(
                "the template {template} is not supported; use TIME_PARSE with a pattern"
            )));
        };
        // No template has an offset, so one in the text is among the rest that is ignored.
        let text = grammar::call(WITHOUT_OFFSET, [text]);
        let time = self.cast(CastKind::Cast, text, DataType::Timestamp(None, TimezoneInfo::None))?;
        match unit {
            Some(unit) => self.expand("date_trunc($1, $2)", [string((*unit).into()), time]),
            None => Ok(time),
        }
    }
}
