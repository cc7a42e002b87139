//! A layout made for object storage: a raw file that goes cold is written again as *row groups*.
//!
//! A group has all columns of some consecutive rows, with dictionaries of its own. An index, which is a second object, has
//! every group's footer and the bounds of its columns. So a scan takes two round trips, and never a large dictionary.
//!
//! This is a trial. Nothing deletes these objects, and a file that has none is read by pages.

use baton_catalog::encode;
use baton_holder::Deep;
use baton_segment::{Contents, Field, Rows, Segment, Split};
use baton_types::{Env, EnvExt, FileId, FileRef, Interval, Intervals, TIME, Value, Version, scan::Filter};
use bytes::Bytes;

/// About a megabyte, and too short for pages.
const GROUP_ROWS: usize = 32_768;
/// Added to a file's stamp, these name its groups and their index. No floor of garbage reaches them.
const GROUPS_STAMP: u64 = 1 << 40;
const INDEX_STAMP: u64 = 1 << 41;

/// A column's name, and its least and greatest value.
type Bounds = (String, Value, Value);
/// Where a group starts in its object, its size and checksum, its footer, and its columns' bounds.
pub type Entry = (u64, FileRef, Bytes, Vec<Bounds>);

pub fn groups_of(file: FileId) -> FileId {
    FileId { stamp: Version(file.stamp.0 + GROUPS_STAMP), ..file }
}

pub fn index_of(file: FileId) -> FileId {
    FileId { stamp: Version(file.stamp.0 + INDEX_STAMP), ..file }
}

pub async fn store(env: &dyn Env, deep: &Deep, id: FileId, segment: Segment) -> Result<(), String> {
    if segment.sort_by().is_none() {
        return Ok(());
    }
    let (groups, index) = env.background(move || convert(id, &segment)).await.map_err(|error| error.to_string())?;
    deep.replace_object(groups_of(id), groups.into()).await.map_err(|error| error.to_string())?;
    deep.replace_object(index_of(id), encode(&index)).await.map_err(|error| error.to_string())
}

fn convert(id: FileId, segment: &Segment) -> baton_segment::Result<(Vec<u8>, Vec<Entry>)> {
    let section = &segment.sections()[0];
    let fields: Vec<_> = section.columns().map(|(name, kind)| Field { name: name.into(), kind }).collect();
    let (mut object, mut index) = (Vec::new(), Vec::new());
    for start in (0..section.rows()).step_by(GROUP_ROWS) {
        let mut rows = Rows::with_fields(fields.clone());
        rows.set_sort_by(segment.sort_by().unwrap_or_default());
        rows.push_section(segment, 0, Some((start as u32..section.rows().min(start + GROUP_ROWS) as u32).collect()))?;
        for group in rows.write(&Split { time_buckets: false, ..Split::default() })? {
            let bytes = group.bytes();
            let footer = Bytes::copy_from_slice(&bytes[bytes.len() - Contents::bytes_needed(bytes)? as usize..]);
            index.push((object.len() as u64, group.file_ref(id), footer, bounds(&group)?));
            object.extend_from_slice(bytes);
        }
    }
    Ok((object, index))
}

fn bounds(group: &Segment) -> baton_segment::Result<Vec<Bounds>> {
    let (section, mut bounds) = (&group.sections()[0], Vec::new());
    for (name, _) in section.columns() {
        bounds.extend(section.column(name)?.map(|it| (name.to_owned(), it.value(it.min()), it.value(it.max()))));
    }
    Ok(bounds)
}

/// Whether a group with these bounds may have a row in `intervals` that passes `filter`.
pub fn may_match(bounds: &[Bounds], intervals: &Intervals, filter: &Filter) -> bool {
    bounds.iter().all(|(name, min, max)| match (min, max) {
        (Value::Long(min), Value::Long(max)) if name == TIME => intervals.overlaps(Interval::new(*min, max + 1)),
        _ => filter.values_of(name).is_none_or(|values| values.iter().any(|value| (min..=max).contains(&value))),
    })
}
