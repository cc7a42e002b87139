//! Puts the keys of a dimension into classes. The outcome depends on its rows, and not on their order. So every broker makes
//! the same table of them, and so does a reload of the same rows.

use super::LookupTable;
use crate::{
    Reserve,
    partial::keys::Keys,
    vector::{Cell, Vector},
};
use arrow_array::{ArrayRef, RecordBatch, UInt32Array};
use arrow_select::take::take_record_batch;
use baton_segment::BLOCK;
use baton_types::{
    ColumnType, QueryError, Value, format,
    scan::{Classified, Dimension, Expr, KeyClasses, Partners},
};
use foldhash::HashMap;
use std::sync::Arc;

/// With more classes than this, a look-up must at least halve the groups.
const FEW_CLASSES: usize = 1 << 16;
/// The working memory for each row, beside copies of its values.
const ROW_BYTES: usize = 32;

/// A dimension's classes.
#[derive(Clone)]
pub struct Classes {
    pub table: Arc<LookupTable>,
    pub about: Arc<KeyClasses>,
    /// The rows of the representatives.
    pub rows: RecordBatch,
}

/// One of the dimension's rows.
#[derive(Clone, Copy)]
struct Row {
    /// The key or, if that is a string, a number that orders as its first bytes do.
    rank: i64,
    /// It is the same for two rows if all their other columns are.
    content: u32,
    position: u32,
}

/// `rows` are the result of the dimension's scan. Their key must not be a double.
pub fn classify(
    dimension: &Dimension,
    rows: &RecordBatch,
    reserve: Reserve,
) -> Result<Classified<Classes>, QueryError> {
    let (column, kind) = (rows.column(dimension.key), dimension.scan.last().kinds()[dimension.key]);
    reserve(2 * column.get_array_memory_size() + rows.num_rows() * ROW_BYTES)?;
    let all_keys = Vector::from_arrow(column, kind);
    let (contents, content_count, all_null) = contents(dimension, rows, reserve)?;
    let like_none = all_null.filter(|_| dimension.partners == Partners::JoinedOrNull);
    let mut sorted = sorted(&all_keys, contents);
    let has_same_key = |a: &Row, b: &Row| a.rank == b.rank && text_of(&all_keys, a) == text_of(&all_keys, b);
    if dimension.partners == Partners::Tested {
        sorted.dedup_by(|a, b| a.content == b.content && has_same_key(a, b));
    }

    let (mut keys, mut representatives) = (Vector::new(kind), Vector::new(kind));
    let (mut classes, mut kept) = (Vec::new(), Vec::new());
    let (mut of_one_row, mut of_several) = (vec![0; content_count], HashMap::<Vec<u32>, u32>::default());
    for partners in sorted.chunk_by(has_same_key) {
        let class = match partners {
            [only] if Some(only.content) == like_none => continue,
            [only] => &mut of_one_row[only.content as usize],
            several => of_several.entry(several.iter().map(|row| row.content).collect()).or_default(),
        };
        let key = all_keys.get(partners[0].position as usize);
        if *class == 0 {
            representatives.push(key);
            kept.extend(partners.iter().map(|row| row.position));
            *class = representatives.len() as u32;
        }
        keys.push(key);
        classes.push(*class);
    }
    if representatives.len() > FEW_CLASSES.max(keys.len() / 2) {
        return Ok(Classified::TooVaried(keys.len() as u64));
    }
    drop((sorted, all_keys));

    let internal = |error: &dyn std::error::Error| QueryError::Internal(error.to_string());
    let encoded = LookupTable::encode(&format::encode(&dimension.scan.scan), &keys, &classes, &representatives);
    let table = LookupTable::decode(encoded).map_err(|error| internal(&error))?;
    let is_listed = dimension.lists_keys && keys.len() <= KeyClasses::MAX_LISTED;
    let about = KeyClasses {
        table: table.id(),
        keys: keys.len() as u64,
        classes: representatives.len() as u64,
        are_keys_unique: of_several.is_empty(),
        listed: is_listed.then(|| (0..keys.len()).map(|place| value(keys.get(place), kind)).collect()),
    };
    let rows = take_record_batch(rows, &UInt32Array::from(kept)).map_err(|error| internal(&error))?;
    Ok(Classified::Found(Classes { table, about: Arc::new(about), rows }))
}

/// Each row's [`Row::content`], how many different ones there are, and that of a row of nulls, if there is one.
fn contents(
    dimension: &Dimension,
    rows: &RecordBatch,
    reserve: Reserve,
) -> Result<(Vec<u32>, usize, Option<u32>), QueryError> {
    let mut columns: Vec<_> = dimension.scan.last().result_columns().into_iter().map(Expr::Column).collect();
    let mut arrays = rows.columns().to_vec();
    columns.remove(dimension.key);
    arrays.remove(dimension.key);
    let (mut known, mut reserved) = (Keys::new(&columns), 0);
    let (mut contents, mut ids) = (vec![0; rows.num_rows()], Vec::new());
    for (block, combined) in contents.chunks_mut(BLOCK).enumerate() {
        for (place, (array, column)) in arrays.iter().zip(&columns).enumerate() {
            let values = Vector::from_arrow(&array.slice(block * BLOCK, combined.len()), column.kind());
            known.columns[place].intern(&values, &mut ids);
            match place {
                0 => combined.copy_from_slice(&ids),
                _ => known.combine(place, combined, &ids),
            }
        }
        reserve(known.heap_bytes().saturating_sub(reserved))?;
        reserved = reserved.max(known.heap_bytes());
    }
    let has_nulls = arrays.iter().all(|array| array.null_count() > 0);
    let is_all_null = |row: &usize| arrays.iter().all(|array: &ArrayRef| array.is_null(*row));
    let all_null = has_nulls.then(|| (0..rows.num_rows()).find(is_all_null)).flatten().map(|row| contents[row]);
    Ok((contents, known.len(), all_null))
}

/// The rows that have a key, in the order of their keys and then of their contents.
fn sorted(keys: &Vector, contents: Vec<u32>) -> Vec<Row> {
    let present = || (0..keys.len()).filter(|&position| !keys.is_null(position));
    // Ids often begin alike.
    let shared = present()
        .filter(|_| keys.is_text)
        .map(|position| keys.text(position))
        .reduce(|shared, text| &shared[..shared.iter().zip(text).take_while(|(a, b)| a == b).count()]);
    let rank = |position: usize| match shared {
        None => keys.words[position],
        Some(shared) => {
            let mut first = [0; 8];
            first.iter_mut().zip(&keys.text(position)[shared.len()..]).for_each(|(to, byte)| *to = *byte);
            i64::from_be_bytes(first) ^ i64::MIN
        }
    };
    let mut rows = Vec::with_capacity(keys.len());
    rows.extend(present().map(|it| Row { rank: rank(it), content: contents[it], position: it as u32 }));
    rows.sort_unstable_by(|a, b| {
        a.rank.cmp(&b.rank).then_with(|| (text_of(keys, a), a.content).cmp(&(text_of(keys, b), b.content)))
    });
    rows
}

fn text_of<'a>(keys: &'a Vector, row: &Row) -> Option<&'a [u8]> {
    keys.is_text.then(|| keys.text(row.position as usize))
}

fn value(key: Cell, kind: ColumnType) -> Value {
    match key {
        Cell::Null => Value::Null,
        Cell::Word(word) if kind == ColumnType::Boolean => Value::Boolean(word != 0),
        Cell::Word(word) => Value::Long(word),
        Cell::Text(text) => Value::String(String::from_utf8_lossy(text).into()),
    }
}
