//! Which rules of time zones an expression goes by.

use super::{Call, Expr, Filter};
use crate::{Grain, Value, Zone, ZoneRules, time_text::Pattern, zone::LAST_NEW_RULE};

impl Call {
    /// The argument of the function `name` that names a zone, if it has one.
    pub fn zone_place(name: &str) -> Option<usize> {
        match name {
            "date_trunc" | "date_ceil" | "time_extract" | "time_parse" | "time_format" => Some(2),
            "time_floor" | "time_ceil" | "time_shift" => Some(3),
            "local_time" | "from_local_time" => Some(1),
            _ => None,
        }
    }

    /// Whether it may go by a zone whose clocks go on changing for ever.
    pub fn may_have_summer_time(&self) -> bool {
        let changes = |zone: Zone| zone.transitions_after(LAST_NEW_RULE).next().is_some();
        let names_one = match Self::zone_place(&self.name).and_then(|place| self.arguments.get(place)) {
            Some(Expr::Literal(Value::String(name), _)) => Zone::named_under(name, self.rules).is_some_and(changes),
            Some(Expr::Literal(..)) | None => false,
            Some(_) => true,
        };
        // Its text may name the zone.
        names_one || self.zone.is_some_and(changes) || self.name == "time_parse"
    }

    /// The same call by `rules`. It names the oldest rules that give the same results, so a call of a zone that has not
    /// changed stays equal to what summaries have stored. The arguments stay as they are.
    pub fn under(self, rules: ZoneRules) -> Self {
        let needed_by =
            |place: Option<usize>, by_text: &dyn Fn(&str) -> Option<ZoneRules>| match self.arguments.get(place?)? {
                Expr::Literal(Value::String(text), _) => by_text(text),
                Expr::Literal(..) => None,
                _ => Some(rules),
            };
        let of_zone = needed_by(Self::zone_place(&self.name), &|name| Zone::named_under(name, rules).map(Zone::since));
        let of_pattern = needed_by((self.name == "time_parse").then_some(1), &|pattern| {
            Pattern::parse(pattern).ok()?.names_a_zone().then_some(rules)
        });
        Self { zone: self.zone.map(|it| it.under(rules)), rules: of_zone.max(of_pattern).unwrap_or_default(), ..self }
    }
}

impl Expr {
    /// The same expression, with every zone in it going by `rules`.
    pub fn under(&self, rules: ZoneRules) -> Self {
        let mapped = self.map_children(&mut |it| Some(it.under(rules)), &mut |it| Some(it.under(rules)));
        match mapped.expect("each part has a replacement") {
            Self::Call(call) => Self::Call(Box::new(call.under(rules))),
            Self::TimeFloor(grain) => Self::TimeFloor(grain.under(rules)),
            other => other,
        }
    }
}

impl Filter {
    /// The same filter, with every zone in it going by `rules`.
    pub fn under(&self, rules: ZoneRules) -> Self {
        let mapped = self.map_children(&mut |it| Some(it.under(rules)), &mut |it| Some(it.under(rules)));
        mapped.expect("each part has a replacement")
    }
}

impl Grain {
    /// The same periods, with the zone going by `rules`.
    pub fn under(self, rules: ZoneRules) -> Self {
        Self { zone: self.zone.map(|it| it.under(rules)), ..self }
    }
}
