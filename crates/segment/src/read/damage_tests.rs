//! Damage is noticed, and a hostile file whose checksums hold does no harm. Here, because forging needs the footer.

use super::*;
use crate::{Mask, Rows, Split, format::BlockEntry};
use arrow_array::{ArrayRef, Int64Array, RecordBatch, StringArray, TimestampMillisecondArray};
use baton_types::TableSpec;
use rand::{RngExt, SeedableRng, rngs::StdRng};

const SAMPLE: &[u8] = include_bytes!("../../tests/samples/v2.seg");
const COMPRESSED_SAMPLE: &[u8] = include_bytes!("../../tests/samples/v2-compressed.seg");

fn footer_start(sample: &[u8]) -> usize {
    let end = sample.len() - format::TRAILER_BYTES;
    end - format::word(sample, end) as u32 as usize
}

/// Decodes a sample's footer and trailer, or a forgery of them, in the format that the sample was written in.
fn decode_footer(sample: &[u8], end_of_file: &[u8]) -> Option<Footer> {
    let encoded = &end_of_file[..end_of_file.len() - format::TRAILER_BYTES];
    baton_types::format::decode_body(footer_format(sample).unwrap(), encoded).ok()
}

fn footer_of(sample: &[u8]) -> Footer {
    decode_footer(sample, &sample[footer_start(sample)..]).unwrap()
}

#[test]
fn flipped_bits_and_cuts_are_noticed() {
    let expected = Segment::from_bytes(SAMPLE.into()).unwrap().file_ref(FileId::default());
    let padding = footer_start(SAMPLE) - SLACK..footer_start(SAMPLE);
    for at in (0..padding.start).step_by(7).chain(padding.end..SAMPLE.len()) {
        let mut bytes = SAMPLE.to_vec();
        bytes[at] ^= 1 << (at % 8);
        for check in [Segment::verify, Segment::verify_checksums] {
            assert!(Segment::open(bytes.clone().into(), &expected).and_then(|file| check(&file)).is_err(), "byte {at}");
        }
        assert!(Segment::from_bytes(SAMPLE[..at].into()).is_err());
    }
    assert!(Segment::open(SAMPLE.into(), &FileRef { checksum: 1, ..expected }).is_err());
}

/// This is all the check that a fetched file gets.
#[test]
fn checksums_alone_notice_damage_in_every_kind_of_extent() {
    let spec = r#"{"name": "t", "columns": [{"name": "__time", "type": "timestamp"}, {"name": "id", "type": "long"},
        {"name": "word", "type": "string"}, {"name": "shop", "type": "long"}], "tenant": "shop", "indexes": ["id", "word"]}"#;
    let spec = TableSpec::from_json(spec).unwrap();
    let mut rows = Rows::new(&TableSpec { sort_by: vec!["shop".into()], sorts_by_tenant: true, ..spec });
    let longs = |of: fn(i64) -> i64| Arc::new(Int64Array::from_iter_values((0..70_000).map(of))) as ArrayRef;
    let words = Arc::new(StringArray::from_iter_values((0..70_000).map(|n| format!("w{}", n % 9_000))));
    let ids = longs(|n| n.wrapping_mul(0x1e37_79b9_7f4a_7c15));
    let times = Arc::new(TimestampMillisecondArray::from_iter_values(0..70_000));
    let columns = [("id", ids), ("shop", longs(|n| n % 2)), ("word", words), ("__time", times)];
    rows.push_batch(&RecordBatch::try_from_iter(columns).unwrap()).unwrap();
    let written = rows.write(&Split::default()).unwrap().remove(0);
    let mut seen = [false; 5];
    for sample in [SAMPLE, COMPRESSED_SAMPLE, written.bytes()] {
        let sound = Segment::from_bytes(sample.to_vec().into()).unwrap();
        sound.verify_checksums().unwrap();
        let mut footer = footer_of(sample);
        for it in footer.sections.iter().flat_map(|section| &section.columns) {
            let kinds = [Some(it.blocks), it.dictionary, it.index, it.bloom_filter, it.block_filters];
            seen = std::array::from_fn(|kind| seen[kind] || kinds[kind].is_some());
        }
        for extent in extents(&mut footer).filter(|extent| extent.bytes > 0) {
            for at in [0, extent.bytes / 2, extent.bytes - 1].map(|within| (extent.at + within) as usize) {
                let mut bytes = sample.to_vec();
                bytes[at] ^= 1 << (at % 8);
                let damaged = Segment::open(bytes.into(), &sound.file_ref(FileId::default()));
                assert!(damaged.and_then(|file| file.verify_checksums()).is_err(), "byte {at}");
            }
        }
    }
    assert_eq!(seen, [true; 5]);
}

fn extents(footer: &mut Footer) -> impl Iterator<Item = &mut Extent> {
    let columns = footer.sections.iter_mut().flat_map(|section| &mut section.columns);
    columns.flat_map(ColumnEntry::extents_mut)
}

/// The sample with a few bytes changed, mostly where an extent starts, and all checksums made to fit.
fn forge(sample: &[u8], random: &mut StdRng) -> Option<Segment> {
    let (mut body, mut raw) =
        (sample[..footer_start(sample) - SLACK].to_vec(), sample[footer_start(sample)..].to_vec());
    let targets: Vec<_> = extents(&mut footer_of(sample)).map(|it| *it).collect();
    for _ in 0..random.random_range(1..4) {
        let Extent { at, bytes, .. } = targets[random.random_range(0..targets.len())];
        let byte = match random.random_range(0..4) {
            0 => &mut raw[random.random_range(0..sample.len() - footer_start(sample))],
            1 => body.get_mut((at + random.random_range(0..=bytes)) as usize)?,
            _ => body.get_mut((at + random.random_range(0..72)) as usize)?,
        };
        *byte = [0, 0xff, random.random(), *byte ^ 1 << random.random_range(0..8)][random.random_range(0..4)];
    }
    let mut footer = decode_footer(sample, &raw)?;
    for extent in extents(&mut footer) {
        let bytes = body.get(extent.at as usize..extent.at.saturating_add(extent.bytes) as usize);
        extent.checksum = bytes.map_or(0, format::checksum);
    }
    Segment::from_bytes(crate::write::append_footer(body, &footer)).ok()
}

/// Does all that a query can, and checks what a query relies on.
fn exercise(column: &Column) {
    let (mut keys, mut some) = ([0; BLOCK], [0; BLOCK]);
    for block in (0..column.blocks()).take(4).map(|i| column.block(i)) {
        let valid = block.valid();
        block.unpack(&mut keys);
        block.gather(valid.list(&mut [0; BLOCK]), &mut some);
        valid.for_each(|row| assert!((block.min()..=block.max()).contains(&keys[row])));
        let same = block.between(&(keys[0]..=keys[0]));
        valid
            .for_each(|row| assert!(block.get(row) == Some(keys[row]) && same.contains(row) == (keys[row] == keys[0])));
        some[..valid.count()].iter().step_by(50).for_each(|&key| _ = column.key_of(&column.value(key)));
        assert!(block.any_of(&[keys[0]]).without(&Mask::first(block.rows())).is_empty());
        if let Some(mut listing) = column.index().ok().flatten().and_then(|index| index.list(some[0])) {
            let mut rows = Vec::new();
            listing.rows(0..usize::MAX, &mut rows);
            assert!(rows.is_sorted_by(|a, b| a < b) && rows.iter().all(|&row| (row as usize) < column.rows()));
        }
    }
}

#[test]
fn a_bloom_filter_that_hides_a_key_is_refused() {
    let bloom_filter = |footer: &Footer| footer.sections[0].columns.iter().find_map(|it| it.bloom_filter).unwrap();
    let mut footer = footer_of(SAMPLE);
    let (mut body, Extent { at, bytes, .. }) = (SAMPLE[..footer_start(SAMPLE) - SLACK].to_vec(), bloom_filter(&footer));
    body[at as usize..][..8].fill(0);
    let checksum = format::checksum(&body[at as usize..][..bytes as usize]);
    extents(&mut footer).filter(|extent| extent.at == at).for_each(|extent| extent.checksum = checksum);
    assert!(Segment::from_bytes(crate::write::append_footer(body, &footer)).unwrap().verify().is_err());
}

#[test]
fn the_compressed_sample_has_every_encoding() {
    let footer = footer_of(COMPRESSED_SAMPLE);
    let column = |name: &str| footer.sections[0].columns.iter().find(|it| it.name == name).unwrap();
    let start = |extent: Extent| &COMPRESSED_SAMPLE[extent.at as usize..];
    assert_eq!(["s", "t", "u"].map(|name| start(column(name).dictionary.unwrap())[8]), [1, 2, 3]);
    let flags = |(name, block): (&str, usize)| BlockEntry::read(&start(column(name).blocks).as_chunks().0[block]).flags;
    assert_eq!(
        [("__time", 0), ("l", 0), ("l", 1), ("d", 0), ("e", 0)].map(flags),
        [BlockEntry::LINE, BlockEntry::RUNS, BlockEntry::TABLE, BlockEntry::EXCEPTIONS, BlockEntry::EXCEPTIONS]
    );
}

#[test]
fn forged_files_are_refused_or_harmless() {
    check_forgeries_of(SAMPLE);
}

#[test]
fn forged_compressed_files_are_refused_or_harmless() {
    check_forgeries_of(COMPRESSED_SAMPLE);
}

fn check_forgeries_of(sample: &[u8]) {
    let random = &mut StdRng::seed_from_u64(1);
    let (mut accepted, mut refused) = (0, 0);
    for file in (0..4_000).filter_map(|_| forge(sample, random)) {
        let section = &file.sections()[0];
        section.columns().filter_map(|(name, _)| section.column(name).ok()?).for_each(exercise);
        if file.describe(FileId::default()).and_then(|_| file.verify()).is_err() {
            refused += 1;
            continue;
        }
        accepted += 1;
        let fields = section.columns().map(|(name, kind)| crate::Field { name: name.into(), kind });
        let mut rows = Rows::with_fields(fields.collect());
        rows.push_section(&file, 0, None).unwrap();
        rows.write(&Split::default()).unwrap()[0].verify().unwrap();
    }
    assert!(accepted > 100 && refused > 1_000, "{accepted} accepted, {refused} refused");
}
