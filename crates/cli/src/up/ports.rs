//! Ports for a cluster's nodes that no other cluster, and no outgoing connection, takes while a node is down.
//!
//! They come in blocks below the ephemeral range. `up` holds a block by listening on its first port.

use anyhow::Context;
use std::{net::TcpListener, ops::Range};

const BLOCK: u16 = 32;
const RANGE: Range<u16> = 10_240..32_768;

#[derive(Default)]
pub struct Ports {
    blocks: Vec<(u16, TcpListener)>,
}

impl Ports {
    /// Holds `count` ports, in the blocks of `former` as far as those are still free.
    pub fn hold(count: usize, former: &[u16]) -> anyhow::Result<Self> {
        let mut ports = Self::default();
        for i in 0..count.div_ceil(usize::from(BLOCK - 1)) {
            let random = || rand::random_range(RANGE.start / BLOCK..RANGE.end / BLOCK) * BLOCK;
            let mut tries = former.get(i).copied().into_iter().chain(std::iter::repeat_with(random).take(2_000));
            ports.blocks.push(tries.find_map(take).with_context(|| format!("no ports in {RANGE:?} are free"))?);
        }
        Ok(ports)
    }

    pub fn blocks(&self) -> Vec<u16> {
        self.blocks.iter().map(|(first, _)| *first).collect()
    }

    pub fn get(&self, index: usize) -> u16 {
        let usable = usize::from(BLOCK - 1);
        self.blocks[index / usable].0 + 1 + (index % usable) as u16
    }
}

fn take(first: u16) -> Option<(u16, TcpListener)> {
    let bind = |port| TcpListener::bind(("127.0.0.1", port)).ok();
    let held = bind(first)?;
    (1..BLOCK).all(|i| first.checked_add(i).and_then(bind).is_some()).then_some((first, held))
}
