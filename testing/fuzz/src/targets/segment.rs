//! Checkpoints, raw files and summaries, changed in an extent or in the footer, with all checksums made to fit.

use super::Target;
use crate::{
    mutate,
    sample::{self, TABLE},
};
use anyhow::Result;
use baton_scan::{Input, visible_rows};
use baton_segment::{Rows, Segment, Split};
use baton_types::{FileId, Interval, Offset, Summary, scan::Scan};
use rand::{RngExt, rngs::SmallRng, seq::IndexedRandom};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

const TRAILER_BYTES: usize = 20;
/// A few bytes can stand for 2^25 equal rows. They are opened and verified, but to scan them would take all the time.
const MOST_ROWS_USED: usize = 1 << 17;
const SCANS_EACH: usize = 6;

/// As in docs/reference/segment-format.md.
#[derive(Serialize, Deserialize)]
struct Footer(Holds, Vec<Section>);
type Section = (Option<(u64, u32, Summary)>, u32, Vec<Column>);
type Column = (String, u32, Option<u8>, Option<i64>, Extent, Option<Extent>, Option<Extent>, Option<Extent>, u64);
type Extent = (usize, usize, u64);

#[derive(Serialize, Deserialize)]
enum Holds {
    Rows(Vec<String>, Vec<String>),
    Summaries(Vec<(i64, i64)>),
}

impl Footer {
    fn extents(&mut self) -> impl Iterator<Item = &mut Extent> {
        let columns = self.1.iter_mut().flat_map(|section| &mut section.2);
        columns.flat_map(|it| [Some(&mut it.4), it.5.as_mut(), it.6.as_mut(), it.7.as_mut()]).flatten()
    }

    /// With the checksums of `body`, and 0 for extents outside it.
    fn encode(mut self, body: &[u8]) -> Vec<u8> {
        self.extents().for_each(|(at, len, sum)| *sum = body.get(*at..at.saturating_add(*len)).map_or(0, xxh3_64));
        postcard::to_stdvec(&self).expect("plain data")
    }
}

fn forge(file: &[u8], other: &[u8], random: &mut SmallRng) -> Option<Vec<u8>> {
    let (rest, trailer) = file.split_last_chunk::<TRAILER_BYTES>()?;
    let (body, footer) = rest.split_at(rest.len().checked_sub(u32::from_le_bytes(*trailer.first_chunk()?) as usize)?);
    let (mut body, mut footer) = (body.to_vec(), postcard::from_bytes::<Footer>(footer).ok()?);
    let footer = if random.random_ratio(1, 3) {
        let changed = mutate::binary(footer.encode(&[]), other, random);
        postcard::from_bytes::<Footer>(&changed).map_or(changed, |footer| footer.encode(&body))
    } else {
        let (at, len, _) = **footer.extents().collect::<Vec<_>>().choose(random)?;
        // Directories and headers come first.
        let len = len.min(*mutate::pick(random, &[24, 96, usize::MAX]));
        mutate::in_place(body.get_mut(at..at.checked_add(len)?)?, random);
        footer.encode(&body)
    };
    let (length, checksum) = ((footer.len() as u32).to_le_bytes(), xxh3_64(&footer).to_le_bytes());
    Some([&body[..], &footer, &length, &checksum, &trailer[12..]].concat())
}

pub struct Segments {
    scans: Vec<Scan>,
    sound: Segment,
}

impl Segments {
    pub fn new() -> Self {
        Self { scans: sample::scans(), sound: sample::checkpoint(40) }
    }

    fn scan(&self, file: &Segment, section: usize) {
        let whole = Input::whole(file.clone(), section);
        let offsets = Some(Offset(3)..Offset(1_500));
        let some = Input { intervals: Interval::new(5_000, 2_000_000).into(), offsets, ..whole.clone() };
        _ = visible_rows(&some);
        let raw = file.sections()[section].summary().is_none();
        let usable = |scan: &&Scan| raw || baton_scan::summary::answers(&sample::SUMMARIES[0], scan);
        let scans: Vec<_> = self.scans.iter().filter(usable).collect();
        let first = xxh3_64(file.bytes()) as usize % scans.len();
        for (i, scan) in scans.iter().cycle().skip(first).take(SCANS_EACH).enumerate() {
            if let Ok(mut partial) = sample::fold(scan, if i == 0 { some.clone() } else { whole.clone() }) {
                partial.merge(scan, &partial.clone());
                _ = partial.finish(scan);
            }
        }
    }
}

impl Target for Segments {
    fn seeds(&self) -> Vec<Vec<u8>> {
        let mut files: Vec<_> = [1, 40, 40, 300, 2_100, 33_000].map(sample::checkpoint).into();
        files.push(sample::compressed());
        files.push(sample::write(sample::AWKWARD_EVENTS.lines()).expect("they are valid"));
        files
            .extend([40, 2_100].map(|rows| sample::summarise(&TABLE, &sample::checkpoint(rows)).expect("it is sound")));
        files.iter().map(|file| file.bytes().to_vec()).collect()
    }

    fn mutate(&self, input: Vec<u8>, other: &[u8], random: &mut SmallRng) -> Vec<u8> {
        let forged = random.random_ratio(19, 20).then(|| forge(&input, other, random)).flatten();
        forged.unwrap_or_else(|| mutate::binary(input, other, random))
    }

    fn run(&self, input: &[u8]) -> Result<()> {
        let file = Segment::from_bytes(input.to_vec().into())?;
        let small = file.sections().iter().map(|section| section.rows()).sum::<usize>() <= MOST_ROWS_USED;
        // Queries read files that nobody has verified.
        (0..file.sections().len()).filter(|_| small).for_each(|section| self.scan(&file, section));
        let described = file.describe(FileId::default());
        file.verify()?;
        if described?.rows() > 0 && small {
            let mut rows = Rows::new(&TABLE);
            rows.push_section(&file, 0, None)?;
            rows.push_section(&self.sound, 0, None)?;
            for merged in rows.write(&Split { strays_apart: true, ..Split::default() })? {
                merged.verify().expect("what is written is sound");
            }
        }
        Ok(())
    }
}
