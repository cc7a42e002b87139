//! An excerpt has exactly the rows of its pages, whatever their encodings.

use crate::model::{self, Row};
use baton_segment::{BLOCK, Contents, Excerpt, Extent, Fetched, Segment};
use baton_types::{FileId, TableSpec, Value};
use rand::{RngExt, rngs::StdRng};
use std::sync::Arc;

const PAGE_ROWS: usize = 8 * BLOCK;
/// Enough for the columns' pages to have checksums.
const PAGED_ROWS: usize = 70 * BLOCK;

fn fetch(file: &Segment, extents: impl IntoIterator<Item = Extent>) -> Fetched {
    let fetch = |extent: Extent| {
        let bytes = file.bytes().slice(extent.at as usize..(extent.at + extent.bytes) as usize);
        extent.verify(&bytes).unwrap();
        (extent, bytes)
    };
    extents.into_iter().map(fetch).collect()
}

fn excerpt_of(file: &Segment) -> Excerpt {
    let end = file.bytes().len() - Contents::bytes_needed(file.bytes()).unwrap() as usize;
    let contents = Contents::read(&file.bytes()[end..], &file.file_ref(FileId::default())).unwrap();
    Excerpt::of_section(Arc::new(contents), 0).unwrap()
}

fn assemble(file: &Segment, excerpt: &Excerpt) -> Segment {
    let extents = excerpt.extents(&fetch(file, excerpt.heads())).unwrap();
    excerpt.assemble(&fetch(file, extents)).unwrap()
}

fn rows_in_many_shapes(random: &mut StdRng, spec: &TableSpec, least: usize) -> Vec<Row> {
    let mut rows = Vec::new();
    while rows.len() < least {
        rows.extend(model::generate(random, spec));
    }
    rows
}

#[test]
fn an_excerpt_has_the_rows_of_its_pages() {
    model::for_seeds(12, |random| {
        let spec = model::any_spec(random);
        let least_rows = if random.random() { PAGED_ROWS } else { 1 };
        let file = model::write(&spec, &rows_in_many_shapes(random, &spec, least_rows));
        file.verify().unwrap();
        let rows = model::read(&spec, &file);
        let mut wanted: Vec<_> = rows.chunks(PAGE_ROWS).map(|_| random.random_bool(0.3)).collect();
        let at_least = random.random_range(0..wanted.len());
        wanted[at_least] = true;

        let mut excerpt = excerpt_of(&file);
        excerpt.retain_blocks(|block| wanted[block * BLOCK / PAGE_ROWS]);
        let assembled = assemble(&file, &excerpt);
        assembled.verify().unwrap();
        let pages = rows.chunks(PAGE_ROWS).zip(&wanted).filter(|(_, wanted)| **wanted);
        assert!(model::read(&spec, &assembled).iter().eq(pages.flat_map(|(rows, _)| rows)));
    });
}

#[test]
fn a_column_that_was_not_fetched_is_an_error_and_never_null() {
    let spec = model::spec(&[]);
    let row = |i: i64| {
        let text = Value::String("same".into());
        vec![Value::Long(i), text, Value::Null, Value::Long(i % 7), Value::Null, Value::Null]
    };
    let file = model::write(&spec, &(0..100).map(row).collect::<Vec<_>>());
    let mut excerpt = excerpt_of(&file);
    excerpt.retain_columns(|name| name == "__time");
    let assembled = assemble(&file, &excerpt);
    let section = &assembled.sections()[0];
    assert!(section.times().is_ok() && section.column("l").is_err() && section.column("s").is_err());
}
