//! Lets `apache-avro` take the names that Java's Avro writes, although the specification allows only ASCII's letters and digits.

use apache_avro::{AvroResult, validator::*};
use std::cell::Cell;

thread_local! {
    static HAS_MET_UNUSUAL_NAME: Cell<bool> = const { Cell::new(false) };
}

struct AnyName;

fn note(name: &str) {
    let is_usual = name.starts_with(|it: char| !it.is_ascii_digit())
        && name.chars().all(|it| it.is_ascii_alphanumeric() || it == '_');
    HAS_MET_UNUSUAL_NAME.set(HAS_MET_UNUSUAL_NAME.get() || !is_usual);
}

fn note_namespace(namespace: &str) {
    namespace.split('.').filter(|_| !namespace.is_empty()).for_each(note);
}

impl SchemaNameValidator for AnyName {
    fn validate(&self, full_name: &str) -> AvroResult<usize> {
        let (namespace, name) = full_name.rsplit_once('.').unwrap_or(("", full_name));
        note_namespace(namespace);
        note(name);
        Ok(full_name.len() - name.len())
    }
}

impl SchemaNamespaceValidator for AnyName {
    fn validate(&self, namespace: &str) -> AvroResult<()> {
        note_namespace(namespace);
        Ok(())
    }
}

impl EnumSymbolNameValidator for AnyName {
    fn validate(&self, symbol: &str) -> AvroResult<()> {
        note(symbol);
        Ok(())
    }
}

impl RecordFieldNameValidator for AnyName {
    fn validate(&self, name: &str) -> AvroResult<()> {
        note(name);
        Ok(())
    }
}

/// Runs `parse`, and also returns whether it met a name that the specification forbids. Every Avro schema must be parsed
/// within this, since the library settles on its validators at their first use.
pub fn with_any_avro_names<T>(parse: impl FnOnce() -> T) -> (T, bool) {
    // All calls but the first find them set.
    _ = set_schema_name_validator(Box::new(AnyName));
    _ = set_schema_namespace_validator(Box::new(AnyName));
    _ = set_enum_symbol_name_validator(Box::new(AnyName));
    _ = set_record_field_name_validator(Box::new(AnyName));
    HAS_MET_UNUSUAL_NAME.set(false);
    (parse(), HAS_MET_UNUSUAL_NAME.get())
}
