//! One part of a load that runs on servers. The client describes it, and a server's worker process reads it.

use super::{gather::Gatherer, plan::Slice, read};
use crate::input::{Input, NullMarkers, RemoteInput};
use anyhow::Context;
use baton_storage::ForeignBuckets;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PartWork {
    inputs: Vec<(RemoteInput, Vec<Slice>)>,
    nulls: NullMarkers,
}

impl PartWork {
    /// `None` if only this process can read one of the slices.
    pub fn new(slices: &[Slice], inputs: &[Input], nulls: &NullMarkers) -> Option<Self> {
        let of_input = |slices: &[Slice]| Some((RemoteInput::of(&inputs[slices[0].input])?, slices.to_vec()));
        let inputs = slices.chunk_by(|a, b| a.input == b.input).map(of_input).collect::<Option<_>>()?;
        Some(Self { inputs, nulls: nulls.clone() })
    }

    /// Reads all its rows, and has them written. `on_read` is told the bytes of each slice that has been read.
    pub fn run(
        self,
        buckets: &ForeignBuckets,
        runtime: &Handle,
        into: &mut Gatherer,
        mut on_read: impl FnMut(u64) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        for (input, slices) in self.inputs {
            let input = input.open(buckets, runtime)?;
            for slice in &slices {
                read(&input, slice, &self.nulls, into).with_context(|| input.name.clone())?;
                on_read(slice.bytes)?;
            }
        }
        into.write()
    }
}
