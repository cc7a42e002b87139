//! Gives a Protobuf schema the fields that other versions of its imports have, so that it reads what any of them wrote.

use super::{
    schema::{Doubts, Field, Ids, Label, Meaning, Message, OtherName, ProtobufSchema, Type},
    wire,
};
use std::collections::HashSet;

/// The most pairs of types that are compared to see whether a field's message was only renamed.
const MAX_COMPARED_TYPES: usize = 1_000;

impl ProtobufSchema {
    /// Adds the messages, fields and enums' values that only `version` has. It `is_outdated` if the schema itself names
    /// a newer one.
    pub fn add_version(&mut self, version: &Self, is_outdated: bool) {
        let known = self.messages.len();
        let ids = adopt(&mut self.messages, &mut self.ids, &version.messages, &version.ids);
        let enum_ids = adopt(&mut self.enums, &mut self.enum_ids, &version.enums, &version.enum_ids);
        let own_kind = |kind| match kind {
            Type::Message(id) => Type::Message(ids[id]),
            Type::Group(id) => Type::Group(ids[id]),
            Type::Enum(id) => Type::Enum(enum_ids[id]),
            scalar => scalar,
        };
        let mut retyped = Vec::new();
        for (theirs, &id) in version.messages.iter().zip(&ids) {
            let message = &mut self.messages[id];
            let fields = theirs.fields.iter().map(|it| Field { kind: own_kind(it.kind), ..it.clone() });
            if id >= known {
                message.fields = fields.collect();
            } else if message.meaning == Meaning::Object {
                for field in fields {
                    if !is_outdated && message.field(field.number).is_some_and(|own| own.kind != field.kind) {
                        retyped.push((id, field.clone()));
                    }
                    message.add(Field { is_removed: is_outdated, ..field });
                }
            }
        }
        for (theirs, &id) in version.enums.iter().zip(&enum_ids) {
            let symbols = &mut self.enums[id];
            symbols.extend_from_slice(theirs);
            symbols.sort_by_key(|(number, _)| *number);
            symbols.dedup_by(|other, own| {
                own.1.take_if(|name| !is_outdated && own.0 == other.0 && other.1.as_ref() != Some(name));
                own.0 == other.0
            });
        }
        // Only now do the types have all that `version` gives them.
        for (id, other) in retyped {
            let at = self.messages[id].position(other.number).expect("no field is taken away");
            if !self.has_contents_of(self.messages[id].fields[at].kind, other.kind) {
                let message = &mut self.messages[id];
                match other.kind {
                    Type::Enum(_) => message.fields[at].doubts.names = true,
                    _ => message.dispute([message.fields[at].name.clone(), other.name]),
                }
            }
        }
    }

    /// False if they are two messages or two enums, and `own` lacks or would misread something within `other`.
    fn has_contents_of(&self, own: Type, other: Type) -> bool {
        let (mut pairs, mut seen) = (vec![(own, other)], HashSet::new());
        while let Some(pair) = pairs.pop() {
            let is_alike = match pair {
                (own, other) if own == other => true,
                (Type::Enum(own), Type::Enum(other)) => {
                    self.enums[other].iter().all(|it| self.enums[own].binary_search(it).is_ok())
                }
                (Type::Message(own), Type::Message(other)) | (Type::Group(own), Type::Group(other))
                    if seen.insert((own, other)) =>
                {
                    let (own, other) = (&self.messages[own], &self.messages[other]);
                    let has = |other: &Field| {
                        own.field(other.number).is_some_and(|own| {
                            pairs.push((own.kind, other.kind));
                            own.name == other.name
                                && own.oneof.is_none_or(|it| other.oneof == Some(it))
                                && own.doubts_beside(other) == Some(own.doubts)
                        })
                    };
                    seen.len() <= MAX_COMPARED_TYPES
                        && own.meaning == other.meaning
                        && other.other_names.is_empty()
                        && other.fields.iter().all(has)
                }
                _ => true,
            };
            if !is_alike {
                return false;
            }
        }
        true
    }
}

/// Copies those of `theirs` whose names `own` lacks. Returns the position that each of `theirs` has in `own`.
fn adopt<T: Clone>(own: &mut Vec<T>, own_ids: &mut Ids, theirs: &[T], their_ids: &Ids) -> Vec<usize> {
    let mut positions = vec![0; theirs.len()];
    for (name, &id) in their_ids {
        positions[id] = *own_ids.entry(name.clone()).or_insert_with(|| {
            own.push(theirs[id].clone());
            own.len() - 1
        });
    }
    positions
}

impl Message {
    fn field(&self, number: u32) -> Option<&Field> {
        self.position(number).map(|at| &self.fields[at])
    }

    /// Adds another version's field, or notes how it differs from the one that has its number or its name.
    fn add(&mut self, field: Field) {
        let alias = (field.name.clone(), OtherName::Alias(field.number));
        let is_taken = self.fields.iter().any(|it| it.name == field.name)
            || self.other_names.iter().any(|it| it.0 == field.name && *it != alias);
        match self.position(field.number) {
            None if !is_taken => {
                self.fields.push(Field { oneof: None, ..field });
                self.index();
            }
            // The newer version that the schema itself names settles it.
            _ if field.is_removed => {}
            None => self.dispute([field.name]),
            Some(at) => {
                let own = &mut self.fields[at];
                // The other version may write it together with its rivals.
                own.oneof.take_if(|oneof| field.oneof != Some(*oneof));
                match own.doubts_beside(&field) {
                    Some(doubts) if own.name == field.name => own.doubts = doubts,
                    Some(doubts) if !is_taken && own.kind.wire() == field.kind.wire() => {
                        own.doubts = doubts;
                        self.note(alias);
                    }
                    _ => self.dispute([field.name, self.fields[at].name.clone()]),
                }
            }
        }
    }

    fn dispute(&mut self, names: impl IntoIterator<Item = String>) {
        names.into_iter().for_each(|name| self.note((name, OtherName::Disputed)));
    }

    fn note(&mut self, name: (String, OtherName)) {
        if !self.other_names.contains(&name) {
            self.other_names.push(name);
        }
    }
}

impl Field {
    /// Its doubts if the `other` version of it may have been written, or `None` if it would misread that one's values.
    /// What is within messages and enums is not compared.
    fn doubts_beside(&self, other: &Self) -> Option<Doubts> {
        let is_single = |field: &Self| matches!(field.label, Label::Optional | Label::Implicit);
        let is_delimited = |field: &Self| field.kind.wire() == wire::LENGTH;
        let are_single = is_single(self) && is_single(other);
        let names = match (self.kind, other.kind) {
            (Type::Int64, Type::Int32 | Type::Uint32)
            | (Type::Uint64, Type::Uint32)
            | (Type::Sint64, Type::Sint32)
            | (Type::String, Type::Bytes)
            | (Type::Bytes, Type::String)
            | (Type::Enum(_), Type::Enum(_))
            | (Type::Message(_), Type::Message(_))
            | (Type::Group(_), Type::Group(_)) => false,
            (Type::Enum(_) | Type::Int32 | Type::Int64, Type::Enum(_) | Type::Bool) | (Type::Enum(_), Type::Int32) => {
                true
            }
            // A value of another wire type rejects its record as it is.
            (own, other) if own == other || are_single && own.wire() != other.wire() => false,
            _ => return None,
        };
        let repetition = self.label == Label::Repeated && is_single(other);
        let has_other_default = self.label == Label::Implicit && is_delimited(self) != is_delimited(other);
        let absence = self.label != other.label && are_single || has_other_default;
        (are_single || repetition || self.label == other.label).then_some(Doubts {
            absence: absence || self.doubts.absence || other.doubts.absence,
            names: names || self.doubts.names || other.doubts.names,
            repetition: repetition || self.doubts.repetition || other.doubts.repetition,
        })
    }
}
