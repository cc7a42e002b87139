//! What is fuzzed. Each target reads an input, and then uses what it has read as the system would.

mod catalog;
mod json;
mod native;
mod partial;
mod records;
mod segment;
mod sql;

use anyhow::Result;
use baton_types::RecordFormat;
use rand::rngs::SmallRng;

pub trait Target {
    /// Sound inputs.
    fn seeds(&self) -> Vec<Vec<u8>>;

    /// `other` is one of the seeds.
    fn mutate(&self, input: Vec<u8>, other: &[u8], random: &mut SmallRng) -> Vec<u8> {
        crate::mutate::binary(input, other, random)
    }

    /// An error is a proper refusal. A failure is a panic.
    fn run(&self, input: &[u8]) -> Result<()>;
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Name {
    Segment,
    Partial,
    Commit,
    Snapshot,
    Event,
    Json,
    Avro,
    Protobuf,
    Schema,
    Table,
    Sql,
    Native,
}

impl Name {
    pub fn build(self, url: &str) -> Result<Box<dyn Target>> {
        Ok(match self {
            Self::Segment => Box::new(segment::Segments::new()),
            Self::Partial => Box::new(partial::Partials::new()?),
            Self::Commit => Box::new(catalog::Commits(catalog::History::new()?)),
            Self::Snapshot => Box::new(catalog::Snapshots(catalog::History::new()?)),
            Self::Event => Box::new(json::Events),
            Self::Json => Box::new(records::Shaped::new(RecordFormat::Json)?),
            Self::Avro => Box::new(records::Shaped::new(RecordFormat::Avro)?),
            Self::Protobuf => Box::new(records::Shaped::new(RecordFormat::Protobuf)?),
            Self::Schema => Box::new(records::SchemaTexts::new()?),
            Self::Table => Box::new(json::Tables),
            Self::Sql => Box::new(sql::Queries::new()?),
            Self::Native => Box::new(native::Queries::new(url)?),
        })
    }
}

/// Catalog files and partials end with a checksum. Their inputs leave it out, so that it always fits.
fn with_checksum(body: &[u8]) -> Vec<u8> {
    [body, &xxhash_rust::xxh3::xxh3_64(body).to_le_bytes()].concat()
}

fn without_checksum(bytes: &[u8]) -> Vec<u8> {
    bytes[..bytes.len() - 8].to_vec()
}
