//! Cuts a few members out of a JSON record without parsing it, which takes a fraction of the time of skipping the others.

use baton_types::{
    TableSpec,
    shaping::{Origin, PathStep},
};
use memchr::{memchr, memchr2, memmem::Finder};

/// Finds the members that one definition reads.
pub struct Excerpter {
    quoted_names: Vec<Finder<'static>>,
}

impl Excerpter {
    /// `None` unless the definition reads only members of a record's outermost object, whose names are plain.
    pub fn new(spec: &TableSpec) -> Option<Self> {
        let read = spec.columns.declared().iter().filter(|column| spec.reads_input_of(column));
        let finders = read.map(|column| {
            let Ok(Origin::Value(path)) = spec.origin_of(column) else { return None };
            let [PathStep::Member(name)] = &path[..] else { return None };
            let is_plain = name.chars().all(|it| it.is_alphanumeric() || "_-.@".contains(it));
            is_plain.then(|| Finder::new(format!("\"{name}\"").as_bytes()).into_owned())
        });
        let is_flat = spec.source.explode.is_none() && spec.source.key_value_lists.is_empty();
        Some(Self { quoted_names: finders.collect::<Option<_>>().filter(|_| is_flat)? })
    }

    /// Appends an object that gives the same values as `record`, if that is valid JSON. Where that is not certain, it
    /// returns `None`, and what it has appended means nothing.
    pub fn write(&self, record: &[u8], to: &mut Vec<u8>) -> Option<()> {
        // Without escapes a name has only one spelling, and every quote begins or ends a string.
        let members = record.strip_prefix(b"{").filter(|it| memchr(b'\\', it).is_none())?;
        for (position, name) in self.quoted_names.iter().enumerate() {
            let (before, member) = members.split_at(name.find(members)?);
            let value = member[name.needle().len()..].strip_prefix(b":")?.trim_ascii_start();
            let length = match value.split_first()? {
                (b'"', rest) => memchr(b'"', rest)? + 2,
                (b'{' | b'[', _) => return None,
                _ => memchr2(b',', b'}', value)?,
            };
            // The member may belong to an inner object, or be given again.
            if memchr(b'{', before).is_some() || name.find(value).is_some() {
                return None;
            }
            to.push(if position == 0 { b'{' } else { b',' });
            to.extend_from_slice(&member[..member.len() - value.len() + length]);
        }
        to.push(b'}');
        Some(())
    }
}
