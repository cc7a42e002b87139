//! The types that are stored or sent, as the source declares them, against the schema of the last release. That has
//! what all earlier ones stored, with a mark on each field that came later.
//!
//! `BATON_WRITE_SCHEMA=schema-0.4.txt` writes the schema of a new release.

use heck::ToSnakeCase;
use quote::ToTokens;
use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::{Path, PathBuf},
};
use syn::{Attribute, Fields, Item};

/// Where the types are declared.
const SOURCES: &str =
    "types catalog wire segment log storage tuning api/src/access.rs api/src/signed/mod.rs api/src/http/takeover.rs";
/// The types that are encoded as a whole, and those that hand-written serialisers lead to.
const ROOTS: &str = "Request CallError Commit Catalog SegmentEntry Footer Group Index Identity SavedQuery LoggedScan Reject \
    HiddenFields";
/// Starts the line of a variant or of a struct's field. That of a variant's field has it twice.
const INDENT: &str = "  ";

/// By heading, such as `enum catalog::Op`.
type Types = BTreeMap<String, Vec<Member>>;

struct Member {
    line: String,
    /// It takes no bytes while it has its default, so an older schema need not have it.
    is_optional: bool,
}

fn crates() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("..")
}

fn text(tokens: &impl ToTokens) -> String {
    tokens.to_token_stream().to_string().replace(' ', "").replace(',', ", ")
}

/// The value of `key` in `#[serde(...)]`, which is empty if it has none.
fn serde_option(attributes: &[Attribute], key: &str) -> Option<String> {
    let lists = attributes.iter().filter(|it| it.path().is_ident("serde")).filter_map(|it| it.meta.require_list().ok());
    let options = lists.map(|list| text(&list.tokens)).collect::<Vec<_>>().join(", ");
    let mut options = options.split(", ").map(|option| option.split_once('=').unwrap_or((option, "")));
    options.find(|(name, _)| *name == key).map(|(_, value)| value.trim_matches('"').into())
}

fn field_lines(fields: &Fields, indent: &str) -> Vec<Member> {
    let stored = fields.iter().filter(|field| serde_option(&field.attrs, "skip").is_none());
    let member = |(position, field): (usize, &syn::Field)| {
        let name = serde_option(&field.attrs, "rename").or(field.ident.as_ref().map(ToString::to_string));
        let with = serde_option(&field.attrs, "with");
        let is_added = with.as_ref().is_some_and(|it| it.contains("Since"));
        let (name, with) = (name.unwrap_or(position.to_string()), with.map(|it| format!(" with {it}")));
        Member {
            line: format!("{indent}{name}: {}{}", text(&field.ty), with.unwrap_or_default()),
            is_optional: is_added || serde_option(&field.attrs, "skip_serializing_if").is_some(),
        }
    };
    stored.enumerate().map(member).collect()
}

fn variant_lines(item: &syn::ItemEnum) -> Vec<Member> {
    let rule = serde_option(&item.attrs, "rename_all");
    let lines = item.variants.iter().flat_map(|variant| {
        let name = variant.ident.to_string();
        let name = serde_option(&variant.attrs, "rename").unwrap_or_else(|| match rule.as_deref() {
            None => name,
            Some("lowercase") => name.to_lowercase(),
            Some("snake_case") => name.to_snake_case(),
            Some(other) => panic!("the schema does not know rename_all = {other}"),
        });
        let head = Member { line: format!("{INDENT}{name}"), is_optional: false };
        [head].into_iter().chain(field_lines(&variant.fields, &INDENT.repeat(2)))
    });
    lines.collect()
}

fn describe(item: &Item) -> Option<(&'static str, String, Vec<Member>)> {
    let is_decoded = |attributes: &[Attribute]| {
        attributes.iter().any(|it| it.path().is_ident("derive") && text(it).contains("Deserialize"))
    };
    let required = |line| Member { line, is_optional: false };
    match item {
        Item::Struct(it) if is_decoded(&it.attrs) => {
            Some(("struct", it.ident.to_string(), field_lines(&it.fields, INDENT)))
        }
        Item::Enum(it) if is_decoded(&it.attrs) => Some(("enum", it.ident.to_string(), variant_lines(it))),
        Item::Type(it) => Some(("type", it.ident.to_string(), vec![required(format!("{INDENT}= {}", text(&it.ty)))])),
        Item::Macro(it) if it.mac.path.is_ident("requests") => {
            let calls = text(&it.mac.tokens).replace("->", " -> ");
            Some((
                "enum",
                "Request".into(),
                calls.split_terminator(';').map(|it| required(format!("{INDENT}{it}"))).collect(),
            ))
        }
        _ => None,
    }
}

fn declared_types() -> Types {
    let mut types = Types::new();
    for source in SOURCES.split(' ') {
        let (name, is_file) = (source.split('/').next().unwrap(), source.ends_with(".rs"));
        let root = if is_file { crates().join(source) } else { crates().join(source).join("src") };
        let files = walkdir::WalkDir::new(root).into_iter().map(|entry| entry.unwrap().into_path());
        for file in files.filter(|file| file.extension().is_some_and(|it| it == "rs")) {
            let items = syn::parse_file(&fs::read_to_string(file).unwrap()).unwrap().items;
            for (kind, ident, members) in items.iter().filter_map(describe) {
                types.insert(format!("{kind} {name}::{ident}"), members);
            }
        }
    }
    types
}

fn name_of(heading: &str) -> &str {
    heading.rsplit(':').next().unwrap()
}

/// The types that the roots lead to, and the scalar functions that scans may call.
fn schema_text(types: &Types) -> String {
    let (mut reached, mut next) = (BTreeSet::new(), Vec::from_iter(ROOTS.split(' ')));
    while let Some(name) = next.pop() {
        if reached.insert(name) {
            let members = types.iter().filter(|(heading, _)| name_of(heading) == name).flat_map(|(_, it)| it);
            let with_types = members.filter(|it| it.line.contains([':', '=', '>']));
            next.extend(with_types.flat_map(|it| it.line.split(|c: char| !c.is_alphanumeric())));
        }
    }
    let mut text =
        "# What this release stores and sends. See docs/development/formats.md before changing a line.\n".to_owned();
    for (heading, members) in types.iter().filter(|(heading, _)| reached.contains(name_of(heading))) {
        text += &format!("{heading}\n");
        text.extend(members.iter().map(|member| format!("{}\n", member.line)));
    }
    text.extend(baton_sql::scan_function_names().iter().map(|name| format!("function {name}\n")));
    text
}

/// Whether the members are those that were released, and additions that change no earlier value's bytes.
fn has_only_grown(heading: &str, released: &[&str], members: &[Member]) -> bool {
    let lines = members.iter().filter(|it| !it.is_optional || released.contains(&&*it.line));
    let lines: Vec<_> = lines.map(|it| &*it.line).collect();
    let starts_a_variant = |line: &str| heading.starts_with("enum") && !line.starts_with(&INDENT.repeat(2));
    lines.starts_with(released) && lines.get(released.len()).is_none_or(|added| starts_a_variant(added))
}

#[test]
fn released_types_have_only_grown() {
    let (types, folder) = (declared_types(), crates().join("types/src/format"));
    // This saves writing a schema by hand. The gain was not measured. It is off because the test would then compare the
    // source with itself. Set it once for each release. See journal/upgrades.md.
    if let Some(name) = std::env::var_os("BATON_WRITE_SCHEMA") {
        fs::write(folder.join(name), schema_text(&types)).unwrap();
    }
    let (functions, mut broken) = (baton_sql::scan_function_names(), Vec::new());
    let files = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    for file in files.filter(|file| file.extension().is_some_and(|it| it == "txt")) {
        let text = fs::read_to_string(&file).unwrap();
        let lines: Vec<_> = text.lines().filter(|line| !line.starts_with('#')).collect();
        assert!(lines.len() > 100, "{file:?} is cut short");
        for entry in lines.chunk_by(|_, next| next.starts_with(INDENT)) {
            let (heading, released) = (entry[0], &entry[1..]);
            let is_kept = match heading.strip_prefix("function ") {
                Some(name) => functions.contains(name),
                None => types.get(heading).is_some_and(|members| has_only_grown(heading, released, members)),
            };
            if !is_kept {
                let now: Vec<_> = types.get(heading).into_iter().flatten().map(|it| &it.line).collect();
                broken.push(format!("{heading} was {released:?} in {:?}, and is {now:?}", file.file_name().unwrap()));
            }
        }
    }
    assert!(
        broken.is_empty(),
        "a released format has changed; see docs/development/formats.md:\n{}",
        broken.join("\n")
    );
}

#[test]
fn only_appended_variants_and_marked_fields_count_as_growth() {
    let grown = |before: &str, after: &str| {
        let [before, after] = [before, after]
            .map(|source| describe(&syn::parse_str(&format!("#[derive(Deserialize)] {source}")).unwrap()).unwrap());
        has_only_grown(before.0, &before.2.iter().map(|it| &*it.line).collect::<Vec<_>>(), &after.2)
    };
    assert!(grown("enum E { A { x: u8 } }", "enum E { A { x: u8 }, B(u8) }"));
    assert!(grown("struct S { x: u8 }", r#"struct S { #[serde(with = "Since0_3")] y: u8, x: u8 }"#));
    assert!(!grown("enum E { A, B }", "enum E { A, C, B }"));
    assert!(!grown("enum E { A { x: u8 } }", "enum E { A { x: u8, y: u8 } }"));
    assert!(!grown("struct S { x: u8 }", "struct S { x: u8, y: u8 }"));
    assert!(!grown("struct S { x: u8, y: u8 }", "struct S { y: u8, x: u8 }"));
    assert!(!grown("struct S { x: u8 }", "struct S { x: i8 }"));
}
