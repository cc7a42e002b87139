//! The body of `POST /v1/export`, for the broker that writes it and the command that reads it.
//!
//! It is a series of frames, each a byte for its kind, four for its length (little-endian) and its content. Only a
//! last frame says that the export is whole, so one that breaks off cannot be taken for a shorter one.

use crate::{
    ApiError, Code,
    buffer::ReplyBuffer,
    encode::{self, Layout, Shape},
};
use arrow_array::RecordBatch;
use arrow_ipc::{reader::StreamReader, writer::StreamWriter};
use arrow_schema::ArrowError;
use baton_sql::Rows;
use bytes::{Buf, Bytes, BytesMut};
use serde_json::Value;

const HEADER_BYTES: usize = 5;

/// One frame of an export's body.
pub enum Frame {
    /// An Arrow IPC stream of one batch. At least one comes before [`Self::End`].
    Rows(RecordBatch),
    /// `{"progress": 0.4}`. It also tells the client that the broker is alive.
    Progress(Value),
    /// `{"rows": N, "version": N, "stale": [...]}`
    End(Value),
    /// `{"code": "...", "message": "..."}`
    Error(Value),
}

impl Frame {
    pub fn encode(&self) -> Result<Vec<u8>, ArrowError> {
        let mut out = vec![0; HEADER_BYTES];
        match self {
            Self::Rows(rows) => {
                let mut writer = StreamWriter::try_new(&mut out, rows.schema_ref())?;
                writer.write(rows)?;
                writer.finish()?;
            }
            Self::Progress(json) | Self::End(json) | Self::Error(json) => out.extend(json.to_string().into_bytes()),
        }
        out[0] = match self {
            Self::Rows(_) => b'R',
            Self::Progress(_) => b'P',
            Self::End(_) => b'Z',
            Self::Error(_) => b'E',
        };
        let length =
            u32::try_from(out.len() - HEADER_BYTES).map_err(|error| ArrowError::IpcError(error.to_string()))?;
        out[1..HEADER_BYTES].copy_from_slice(&length.to_le_bytes());
        Ok(out)
    }

    /// Removes the first frame from `received`, if all of it is there.
    pub fn take(received: &mut BytesMut) -> Result<Option<Self>, ArrowError> {
        let Some(&[kind, ref length @ ..]) = received.first_chunk::<HEADER_BYTES>() else { return Ok(None) };
        let length = u32::from_le_bytes(*length) as usize;
        if received.len() < HEADER_BYTES + length {
            return Ok(None);
        }
        received.advance(HEADER_BYTES);
        let content = received.split_to(length);
        let json = || serde_json::from_slice(&content).map_err(|error| ArrowError::JsonError(error.to_string()));
        let malformed = || ArrowError::IpcError("this is not a frame of an export".into());
        Ok(Some(match kind {
            b'R' => Self::Rows(StreamReader::try_new(&content[..], None)?.next().ok_or_else(malformed)??),
            b'P' => Self::Progress(json()?),
            b'Z' => Self::End(json()?),
            b'E' => Self::Error(json()?),
            _ => return Err(malformed()),
        }))
    }
}

/// Encodes `rows` as CSV, one line for each row, with values written as in every other reply.
pub fn csv_lines(rows: RecordBatch) -> Result<Bytes, ApiError> {
    lines(rows, Shape::Csv)
}

pub fn json_lines(rows: RecordBatch) -> Result<Bytes, ApiError> {
    lines(rows, Shape::Object)
}

fn lines(rows: RecordBatch, shape: Shape) -> Result<Bytes, ApiError> {
    let (rows, mut out) = (Rows::exact(rows.schema(), vec![rows]), ReplyBuffer::default());
    encode::rows(&rows, &Layout { shape, separator: b'\n', zone: None }, &mut out)?;
    out.finish()
}

impl From<ArrowError> for ApiError {
    fn from(error: ArrowError) -> Self {
        Code::Internal.because(error)
    }
}
