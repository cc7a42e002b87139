//! Chooses the schemas that a registry's schema imports. Its references may lead to several versions under one name.

use crate::{SchemaText, schema::MAX_IMPORTS};
use baton_types::{MAX_SCHEMA_BYTES, RecordFormat};
use serde::Deserialize;
use std::collections::BTreeMap;

pub const TOO_MANY: &str = "it refers to too many other schemas";

#[derive(Clone, Deserialize, PartialEq, Eq, PartialOrd, Ord)]
pub struct Reference {
    name: String,
    pub subject: String,
    pub version: i64,
}

/// Texts by name, or why the schema cannot be used.
pub type Imports = Result<BTreeMap<String, String>, String>;

pub struct References {
    /// Those that the schema itself has.
    pub own: Vec<Reference>,
    /// The text and the references of all that they lead to, unless the registry lacks it.
    pub fetched: BTreeMap<Reference, (String, Vec<Reference>)>,
}

impl References {
    pub fn imports(&self, format: RecordFormat) -> Imports {
        if format == RecordFormat::Protobuf {
            // Fields have numbers, so one version can read another. The newest is likely to have the most of them.
            return self.walk(&self.own, true, |reference| self.newest(reference));
        }
        // Avro can be read only by the very version that wrote it. Confluent's clients take the first that they meet. If the
        // schema itself names another, a producer may have used either.
        let imports = self.walk(&self.own, true, |reference| reference)?;
        let differs = |own: &&Reference| self.fetched.get(*own).is_some_and(|(text, _)| *text != imports[&own.name]);
        match self.own.iter().find(differs) {
            Some(own) => Err(format!("it refers to two versions of {}, and either may be meant", own.name)),
            None => Ok(imports),
        }
    }

    /// The choice in which the versions that `own` names come before the first that those lead to.
    pub fn nearest_imports(&self, own: &[Reference]) -> Imports {
        self.walk(own, true, |reference| own.iter().find(|own| own.name == reference.name).unwrap_or(reference))
    }

    /// The versions that are not among the `chosen`, newest first, each with the imports that it names itself. Beside
    /// each is whether the schema itself names a newer one, and those come last.
    pub fn other_versions<'a>(
        &'a self,
        chosen: &'a BTreeMap<String, String>,
    ) -> impl Iterator<Item = (SchemaText, bool)> + Send + 'a {
        let mut others: Vec<_> = self.fetched.iter().rev().collect();
        others.retain(|(it, (text, _))| chosen.get(&it.name) != Some(text));
        let is_outdated =
            |it: &Reference| self.own.iter().any(|own| own.subject == it.subject && own.version > it.version);
        // What an outdated version brings must not be compared with a version that counts.
        others.sort_by_key(|(it, _)| is_outdated(it));
        let mut others = others.into_iter();
        std::iter::from_fn(move || {
            others.find_map(|(it, (text, references))| {
                let text = SchemaText { main: text.clone(), imports: self.nearest_imports(references).ok()? };
                Some((text, is_outdated(it)))
            })
        })
    }

    fn newest<'a>(&'a self, reference: &'a Reference) -> &'a Reference {
        let is_namesake = |other: &&Reference| other.name == reference.name;
        // The versions of two subjects do not compare, so the subject that the schema itself names comes first.
        let own = self.own.iter().find(is_namesake);
        let rank = |other: &&Reference| (own.is_some_and(|own| own.subject == other.subject), other.version);
        self.fetched.keys().chain(own).filter(is_namesake).max_by_key(rank).unwrap_or(reference)
    }

    /// The choice of releases before 0.3.1.
    pub fn earlier_imports(&self) -> Imports {
        self.walk(&self.own, false, |reference| reference)
    }

    /// Goes through the references depth first, and keeps what `choose` gives for the first of each name.
    fn walk<'a>(
        &'a self,
        own: &'a [Reference],
        is_forwards: bool,
        choose: impl Fn(&'a Reference) -> &'a Reference,
    ) -> Imports {
        let stacked = |list: &'a [Reference]| -> Vec<_> {
            if is_forwards { list.iter().rev().collect() } else { list.iter().collect() }
        };
        let (mut wanted, mut imports) = (stacked(own), BTreeMap::<String, String>::new());
        while let Some(reference) = wanted.pop() {
            if imports.contains_key(&reference.name) {
                continue;
            }
            if imports.len() >= MAX_IMPORTS || imports.values().map(String::len).sum::<usize>() > MAX_SCHEMA_BYTES {
                return Err(TOO_MANY.into());
            }
            let chosen = choose(reference);
            let lacking = || format!("it refers to {}, which the registry lacks", chosen.subject);
            let (text, references) = self.fetched.get(chosen).ok_or_else(lacking)?;
            wanted.extend(stacked(references));
            imports.insert(chosen.name.clone(), text.clone());
        }
        Ok(imports)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn of_several_versions_the_one_that_wrote_the_record_is_taken() {
        let to = |name: &str, version| Reference { name: name.into(), subject: name.into(), version };
        let mut fetched = BTreeMap::new();
        for (version, user) in [(1, "buyer"), (2, "seller")] {
            fetched.insert(to("money", version), (format!("v{version}"), Vec::new()));
            fetched.insert(to(user, 1), (String::new(), vec![to("money", version)]));
        }
        for (own, expected) in [
            ([to("money", 2), to("buyer", 1)], ["v1", "v2", "v2"]),
            ([to("buyer", 1), to("money", 2)], ["v2", "rejected", "v2"]),
            ([to("money", 1), to("seller", 1)], ["v2", "v1", "v2"]),
            ([to("buyer", 1), to("seller", 1)], ["v2", "v1", "v2"]),
        ] {
            let it = References { own: own.into(), fetched: fetched.clone() };
            let each = [it.earlier_imports(), it.imports(RecordFormat::Avro), it.imports(RecordFormat::Protobuf)];
            assert_eq!(each.map(|imports| imports.map_or("rejected".into(), |it| it["money"].clone())), expected);
        }
    }
}
