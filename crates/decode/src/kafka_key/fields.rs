//! Which part of a Kafka key goes to which column.

use super::parse::KeyParser;
use crate::{
    Schemas,
    rejection::Result,
    value::{Value, children, members},
    writer::Writer,
};
use baton_types::{
    KeyFormat, SpecError, TableSpec,
    shaping::{DeclaredColumn, Origin, PathStep, fold_name},
};

/// Gives a writer the cells of a Kafka key, as a decoder gives it those of a value.
pub struct KeyFields {
    parser: KeyParser,
    inputs: Vec<KeyInput>,
    /// Whether a Kafka key may be just one value.
    takes_scalars: bool,
    folded_name: Vec<u8>,
}

/// A column that the table's key is made of, and that is read from a record's value.
struct KeyInput {
    /// Among the columns of [`KeyFields::new`]'s definition.
    position: usize,
    /// Where a Kafka key may have it. The first that it has counts.
    paths: Vec<Vec<Step>>,
}

/// A step of a path, with a member's folded name.
struct Step(PathStep, Vec<u8>);

impl From<PathStep> for Step {
    fn from(step: PathStep) -> Self {
        let mut folded = Vec::new();
        fold_name(name_of(&step).unwrap_or_default().as_bytes(), &mut folded);
        Self(step, folded)
    }
}

fn name_of(step: &PathStep) -> Option<&str> {
    if let PathStep::Member(name) = step { Some(name) } else { None }
}

/// The columns that these stored ones are made of, and that are read from a record's value, with their paths there.
fn read_for<'a>(spec: &'a TableSpec, stored: &[String]) -> Vec<(&'a DeclaredColumn, Vec<PathStep>)> {
    let needed = spec.needed_for(&stored.iter().cloned().collect());
    let read = spec.columns.declared().iter().filter(|it| needed.contains(&*it.name) && spec.reads_input_of(it));
    read.filter_map(|it| if let Ok(Origin::Value(path)) = spec.origin_of(it) { Some((it, path)) } else { None })
        .collect()
}

/// The key's columns that are made of a column which is `wanted`, among those of [`read_for`].
fn key_columns_of(spec: &TableSpec, wanted: impl Fn(&DeclaredColumn) -> bool) -> Vec<&str> {
    let is_made_of_it = |key: &&String| read_for(spec, std::slice::from_ref(key)).iter().any(|(it, _)| wanted(it));
    spec.key.iter().filter(is_made_of_it).filter_map(|key| Some(&*spec.columns.owner_of(key)?.name)).collect()
}

/// The definition for Kafka keys that have the results of the key's formulas. `None` if it has none.
pub fn without_formulas(spec: &TableSpec) -> Option<TableSpec> {
    let (given, mut plain) = (key_columns_of(spec, |_| true), spec.clone());
    plain.formulas.retain(|it| it.column.as_deref().is_none_or(|name| !given.contains(&name)));
    let as_given = |it: &DeclaredColumn| match it.sql.is_some() && given.contains(&&*it.name) {
        true => {
            let from = it.from.clone().filter(|_| matches!(spec.origin_of(it), Ok(Origin::Value(_))));
            DeclaredColumn { sql: None, from, ..it.clone() }
        }
        false => it.clone(),
    };
    plain.columns = spec.columns.declared().iter().map(as_given).collect();
    (plain.formulas.len() < spec.formulas.len()).then_some(plain)
}

/// Where a Kafka key may have the `column` that a value has at `path`, the surest first.
fn paths_of(spec: &TableSpec, column: &DeclaredColumn, path: &[PathStep]) -> Vec<Vec<PathStep>> {
    let field = |name: &str| vec![PathStep::Member(name.into())];
    let mut paths = vec![path.to_vec()];
    // For `after.shop.id`, a key may have `shop.id` or `shop_id`.
    for end in (0..path.len().saturating_sub(1)).map(|start| &path[start..]) {
        paths.push(end.to_vec());
        paths.extend(end.iter().map(name_of).collect::<Option<Vec<_>>>().map(|names| field(&names.join("_"))));
    }
    let own_keys = key_columns_of(spec, |it| it == column);
    let mut others = read_for(spec, &spec.key);
    others.retain(|(other, theirs)| theirs != path && key_columns_of(spec, |it| it == *other) != own_keys);
    let is_field_of_another =
        |name: &&str| others.iter().any(|(_, theirs)| theirs.last() != path.last() && theirs.ends_with(&field(name)));
    let is_last_step_of_another = others.iter().any(|(other, theirs)| {
        theirs.last() == path.last() && (theirs.len() < path.len() || path.ends_with(&field(&other.name)))
    });
    paths.extend(Some(&*column.name).filter(|name| !is_field_of_another(name)).map(field));
    // Debezium's key has `id` where its value has `after.id`.
    paths.extend(path.last().filter(|_| !is_last_step_of_another).map(|last| vec![last.clone()]));
    paths.extend(own_keys.iter().copied().filter(|name| *name != column.name && !is_field_of_another(name)).map(field));
    paths.dedup();
    paths
}

impl KeyFields {
    /// Also returns the definition that makes a row of the cells which [`Self::write`] gives.
    pub fn new(spec: &TableSpec, schemas: &Schemas) -> std::result::Result<(Self, TableSpec), SpecError> {
        let of_keys =
            TableSpec { source: Default::default(), ..spec.reading_only(&spec.key.iter().cloned().collect()) };
        let read = read_for(spec, &spec.key);
        let input = |(column, path): &(&DeclaredColumn, Vec<PathStep>)| KeyInput {
            position: of_keys
                .columns
                .declared()
                .iter()
                .position(|it| it.name == column.name)
                .expect("the key needs it"),
            paths: paths_of(spec, column, path)
                .into_iter()
                .map(|it| it.into_iter().map(Step::from).collect())
                .collect(),
        };
        let fields = Self {
            parser: KeyParser::new(spec, schemas, &Vec::from_iter(read.iter().map(|(_, path)| path.clone())))?,
            inputs: read.iter().map(input).collect(),
            takes_scalars: read.len() == 1 || key_columns_of(spec, |_| true).len() == 1,
            folded_name: Vec::new(),
        };
        Ok((fields, of_keys))
    }

    /// Whether the table's key comes from Kafka's envelope alone, so that no format matters.
    pub fn reads_nothing(&self) -> bool {
        self.inputs.is_empty()
    }

    /// Writes the cells of the Kafka key that is the writer's record. Returns whether one value went to several columns.
    pub fn write(&mut self, format: KeyFormat, to: &mut Writer) -> Result<bool> {
        if self.reads_nothing() {
            return Ok(false);
        }
        let tokens = self.parser.tokens(format, None, to)?;
        let found: Vec<_> = (0..self.inputs.len()).map(|input| self.find(input, &tokens, to)).collect();
        self.parser.check_message(format, unwrapped(&tokens, to), &found, to)?;
        let has_schema = matches!(format, KeyFormat::LikeValues | KeyFormat::AvroFields);
        for (input, mut value) in found.iter().copied().enumerate() {
            let (position, scalars) = (self.inputs[input].position, &mut Vec::new());
            // A record may stand for a decimal or a date, and so may the whole key.
            let kind = to.inputs[position].kind;
            if has_schema && !kind.is_nested() && matches!(value, None | Some([Value::Object { .. }, ..])) {
                *scalars = self.parser.tokens(format, Some(kind), to)?;
                value = self.find(input, scalars, to);
            }
            let Some(value) = value else { continue };
            for position in [position].into_iter().chain(to.inputs[position].twin) {
                let converted = to.inputs[position].convert(value, to.record, &mut to.stage.scratch);
                to.add_cell(position, converted);
            }
        }
        let values = || found.iter().flatten();
        Ok(values().enumerate().any(|(i, value)| values().take(i).any(|other| std::ptr::eq(*value, *other))))
    }

    /// The value that a Kafka key has for one of the `inputs`.
    fn find<'a>(&mut self, input: usize, tokens: &'a [Value], of: &Writer) -> Option<&'a [Value]> {
        let key = unwrapped(tokens, of);
        let at =
            |path: &Vec<Step>| path.iter().try_fold(key, |value, step| follow(value, step, of, &mut self.folded_name));
        match key.first()? {
            Value::Object { .. } => self.inputs[input].paths.iter().find_map(at),
            _ => self.takes_scalars.then_some(key),
        }
    }
}

/// Kafka Connect wraps a key together with its schema.
fn unwrapped<'a>(key: &'a [Value], of: &Writer) -> &'a [Value] {
    member(key, "schema", of).and(member(key, "payload", of)).unwrap_or(key)
}

fn member<'a>(value: &'a [Value], name: &str, of: &Writer) -> Option<&'a [Value]> {
    value.first()?;
    members(value).find(|(it, _)| of.bytes(*it) == name.as_bytes()).map(|(_, value)| value)
}

fn follow<'a>(value: &'a [Value], Step(step, folded): &Step, of: &Writer, buffer: &mut Vec<u8>) -> Option<&'a [Value]> {
    match (step, value[0]) {
        (PathStep::Element(index), Value::Array { .. }) => children(value).nth(*index as usize),
        (PathStep::Element(_), _) => None,
        (PathStep::Member(name), _) => member(value, name, of).or_else(|| {
            members(value).find_map(|(name, value)| {
                buffer.clear();
                fold_name(of.bytes(name), buffer);
                (buffer == folded).then_some(value)
            })
        }),
    }
}
