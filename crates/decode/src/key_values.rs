//! Reads `[{"key": "a", "value": 1}]` as `{"a": 1}`, for the table file's `key_value_lists`.
//!
//! OpenTelemetry also wraps each value in an object that names its type, as in `{"stringValue": "x"}`. That is taken off.

use crate::{
    selection::Place,
    value::{Text, Value, children, members},
    writer::Writer,
};
use baton_types::{convert, shaping::Decoding};

/// What OpenTelemetry's wrapper of a value holds.
#[derive(Clone, Copy)]
pub enum Wrapper {
    Scalar,
    Array,
    Pairs,
}

impl Wrapper {
    /// The wrapper that an object is taken for if it has only this member.
    pub fn named(name: &[u8]) -> Option<Self> {
        match name.strip_suffix(b"_value").or_else(|| name.strip_suffix(b"Value"))? {
            b"string" | b"int" | b"bool" | b"double" | b"bytes" => Some(Self::Scalar),
            b"array" => Some(Self::Array),
            b"kvlist" => Some(Self::Pairs),
            _ => None,
        }
    }
}

impl Writer<'_> {
    /// Replaces the array that starts at the token `at`, which has just been closed.
    pub fn rewrite_as_object(&mut self, at: usize, place: Place) {
        let list = self.stage.tokens.split_off(at);
        self.pairs(&list, place);
    }

    fn find<'t>(&self, object: &'t [Value], names: &[&str]) -> Option<&'t [Value]> {
        let is_named = |name: &[u8]| names.iter().any(|wanted| wanted.as_bytes() == name);
        let found = members(object).find(|(name, _)| is_named(self.bytes(*name)));
        found.map(|(_, value)| value)
    }

    fn key_of(&self, pair: &[Value]) -> Option<Text> {
        if let Value::String(key) = self.find(pair, &["key", "name"])?[0] { Some(key) } else { None }
    }

    /// Whether the member comes again among the `later` names, so that no column may take anything from this value.
    fn is_superseded(&self, member: Place, name: Text, mut later: impl Iterator<Item = Text>) -> bool {
        member.withdraws && later.any(|other| self.bytes(other) == self.bytes(name))
    }

    /// Writes a list of key-value pairs as an object. An element without a string as its key is left out, like any
    /// field that no path can name.
    fn pairs(&mut self, list: &[Value], place: Place) {
        let open = self.open();
        let mut pairs = children(list);
        while let Some(pair) = pairs.next() {
            let Some(key) = self.key_of(pair) else { continue };
            let mut member = self.member(place, key);
            if self.is_superseded(member, key, pairs.clone().filter_map(|later| self.key_of(later))) {
                member = Place::UNWANTED.under(place);
            }
            match self.find(pair, &["value"]) {
                _ if !member.is_wanted() => {}
                Some(value) => self.unwrapped(value, member),
                None => self.scalar(member, Value::Null),
            }
        }
        self.close_object(open, place);
    }

    /// Writes a value without OpenTelemetry's wrapper, if it has one. Protobuf names the wrappers in snake case, and
    /// its JSON form in camel case.
    fn unwrapped(&mut self, value: &[Value], place: Place) {
        let mut wrappers = members(value);
        let (name, inner) = match (value[0], wrappers.next(), wrappers.next()) {
            (Value::Object { .. }, None, _) => return self.scalar(place, Value::Null),
            (_, Some(only), None) => only,
            _ => return self.again(value, place, Self::plain),
        };
        let values = || self.find(inner, &["values"]).filter(|it| matches!(it[0], Value::Array { .. }));
        let empty = [Value::Array { tokens: 0 }];
        // Earlier releases made an empty list of what has no `values`.
        let is_list = self.selection.decoding < Decoding::V0_3_1
            || matches!(inner[0], Value::Null)
            || (matches!(inner[0], Value::Object { .. })
                && members(inner).all(|(name, it)| {
                    self.bytes(name) == b"values" && matches!(it[0], Value::Array { .. } | Value::Null)
                }));
        match (Wrapper::named(self.bytes(name)), inner[0]) {
            // JSON has 64-bit integers as strings.
            (_, Value::String(text)) if self.bytes(name) == b"intValue" => {
                let number = convert::long(text.as_str(self.record, &self.stage.scratch));
                self.scalar(place, number.map_or(inner[0], Value::Long));
            }
            (Some(Wrapper::Scalar), _) => self.plain(inner, place),
            (Some(Wrapper::Array), _) if is_list => self.again(values().unwrap_or(&empty), place, Self::unwrapped),
            (Some(Wrapper::Pairs), _) if is_list => self.pairs(values().unwrap_or(&empty), place),
            _ => self.plain(value, place),
        }
    }

    /// Writes a value that was read whole, now that its place is known.
    pub fn plain(&mut self, value: &[Value], place: Place) {
        self.again(value, place, Self::plain);
    }

    /// Writes a value that was read whole once more, now that its place is known. `inner` writes what is in it.
    fn again(&mut self, value: &[Value], place: Place, inner: fn(&mut Self, &[Value], Place)) {
        match value[0] {
            Value::Object { .. } => {
                let open = self.open();
                let mut all = members(value);
                while let Some((name, value)) = all.next() {
                    let member = self.member(place, name);
                    if self.is_superseded(member, name, all.clone().map(|(later, _)| later)) {
                        self.plain(value, Place::UNWANTED.under(place));
                    } else if member.is_wanted() {
                        inner(self, value, member);
                    }
                }
                self.close_object(open, place);
            }
            Value::Array { .. } => {
                let (open, mut count) = (self.open(), 0);
                for value in children(value) {
                    let element = self.selection.element(place, count);
                    if element.is_wanted() {
                        inner(self, value, element);
                    }
                    count += 1;
                }
                self.close_array(open, place, count);
            }
            scalar => self.scalar(place, scalar),
        }
    }
}
