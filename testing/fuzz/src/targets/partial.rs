//! Partials as a node sends them. An input's first byte says of which scan.

use super::{Target, with_checksum, without_checksum};
use crate::sample;
use anyhow::{Context, Result};
use baton_scan::{Input, Partial};
use baton_types::scan::Scan;

pub struct Partials(Vec<(Scan, Partial)>);

impl Partials {
    pub fn new() -> Result<Self> {
        let mut sound = Vec::new();
        for file in [sample::write(sample::AWKWARD_EVENTS.lines())?, sample::checkpoint(9), sample::checkpoint(1_200)] {
            for scan in sample::scans() {
                let partial = sample::fold(&scan, Input::whole(file.clone(), 0))?;
                sound.push((scan, partial));
            }
        }
        Ok(Self(sound))
    }
}

impl Target for Partials {
    fn seeds(&self) -> Vec<Vec<u8>> {
        self.0
            .iter()
            .zip(0..)
            .map(|((_, partial), i)| [vec![i], without_checksum(&partial.encode())].concat())
            .collect()
    }

    fn run(&self, input: &[u8]) -> Result<()> {
        let (which, body) = input.split_first().context("it is empty")?;
        let (scan, sound) = &self.0[*which as usize % self.0.len()];
        let mut partial = Partial::decode(scan, with_checksum(body).into())?;
        _ = partial.finish(scan);
        let mut merged = sound.clone();
        merged.merge(scan, &partial);
        partial.merge(scan, &merged);
        _ = Partial::decode(scan, partial.encode());
        partial.finish(scan)?;
        Ok(())
    }
}
