//! Gives a Protobuf schema the fields that other versions of its imports have, so that it reads what any of them wrote.

use super::schema::{Field, Ids, Label, Meaning, Message, OtherName, ProtobufSchema, Type};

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
        for (theirs, &id) in version.messages.iter().zip(&ids) {
            let message = &mut self.messages[id];
            let fields = theirs.fields.iter().map(|it| Field { kind: own_kind(it.kind), ..it.clone() });
            if id >= known {
                message.fields = fields.collect();
            } else if message.meaning == Meaning::Object {
                fields.for_each(|field| message.add(Field { is_removed: is_outdated, oneof: None, ..field }));
            }
        }
        for (theirs, &id) in version.enums.iter().zip(&enum_ids) {
            let symbols = &mut self.enums[id];
            symbols.extend_from_slice(theirs);
            symbols.sort_by_key(|(number, _)| *number);
            symbols.dedup_by_key(|(number, _)| *number);
        }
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
    /// Adds another version's field, or notes how it differs from the one that has its number or its name.
    fn add(&mut self, field: Field) {
        let own = self.position(field.number).map(|at| &self.fields[at]);
        // A value of another wire type rejects its record as it is.
        let is_told_apart = |own: &Field| own.label != Label::Repeated && own.kind.wire() != field.kind.wire();
        if own.is_some_and(|own| own.name == field.name && (own.can_read(&field) || is_told_apart(own))) {
            return;
        }
        let alias = (field.name.clone(), OtherName::Alias(field.number));
        let is_taken = self.fields.iter().any(|it| it.name == field.name)
            || self.other_names.iter().any(|it| it.0 == field.name && *it != alias);
        let disputed = (field.name.clone(), OtherName::Disputed);
        let noted = match own {
            None if !is_taken => {
                self.fields.push(field);
                self.index();
                return;
            }
            // The newer version that the schema itself names settles it.
            _ if field.is_removed => return,
            None => vec![disputed],
            Some(own) if !is_taken && own.can_read(&field) => vec![alias],
            Some(own) => vec![disputed, (own.name.clone(), OtherName::Disputed)],
        };
        for name in noted {
            if !self.other_names.contains(&name) {
                self.other_names.push(name);
            }
        }
    }
}

impl Field {
    /// Whether it has all the values that the `other` version of it can write.
    fn can_read(&self, other: &Self) -> bool {
        let has_values = match (self.kind, other.kind) {
            (Type::Int64, Type::Int32 | Type::Uint32)
            | (Type::Uint64, Type::Uint32)
            | (Type::Sint64, Type::Sint32)
            | (Type::String, Type::Bytes)
            | (Type::Bytes, Type::String)
            | (Type::Enum(_) | Type::Int32 | Type::Int64, Type::Enum(_) | Type::Bool)
            | (Type::Enum(_), Type::Int32)
            | (Type::Message(_), Type::Message(_))
            | (Type::Group(_), Type::Group(_)) => true,
            (own, other) => own == other,
        };
        let is_single = |field: &Self| matches!(field.label, Label::Optional | Label::Implicit);
        has_values && (is_single(other) || !is_single(self))
    }
}
