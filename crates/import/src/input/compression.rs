//! Compressed text. The method is told by a file's first bytes, whatever its name.

use super::Source;
use anyhow::bail;
use rawzip::{CompressionMethod, RECOMMENDED_BUFFER_SIZE, ZipArchive};
use std::io::{BufRead, BufReader, Read};

const BUFFER_BYTES: usize = 64 << 10;

/// The endings that are passed over in a file's name, to find that of its format.
pub const EXTENSIONS: [&str; 5] = ["gz", "zst", "zstd", "bz2", "zip"];

#[derive(Clone, Copy, PartialEq, serde::Serialize, serde::Deserialize)]
pub enum Compression {
    None,
    Gzip,
    Zstd,
    Bzip2,
    /// An archive of one file.
    Zip,
}

impl Compression {
    pub fn of(source: &Source) -> anyhow::Result<Self> {
        let mut start = Vec::new();
        source.reader(0).take(6).read_to_end(&mut start)?;
        Ok(match start[..] {
            [0x1f, 0x8b, ..] => Self::Gzip,
            // The second is a frame that readers skip, with which pzstd starts its files.
            [0x28, 0xb5, 0x2f, 0xfd, ..] | [0x50..=0x5f, 0x2a, 0x4d, 0x18, ..] => Self::Zstd,
            [b'B', b'Z', b'h', b'1'..=b'9', ..] => Self::Bzip2,
            [b'P', b'K', 3, 4, ..] => Self::Zip,
            [0xfd, b'7', b'z', b'X', b'Z', 0] | [0x04, 0x22, 0x4d, 0x18, ..] => {
                bail!("xz and lz4 are not read; decompress it, or use gzip, zstd, bzip2 or zip")
            }
            _ => Self::None,
        })
    }

    /// Gives `read` the text from the byte `from` of the file on. That must be 0 if the file is compressed.
    pub fn with_text<T>(
        self,
        source: &Source,
        from: u64,
        read: impl FnOnce(&mut dyn BufRead) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let bytes = source.reader(from);
        let read = |text: &mut dyn BufRead| {
            let made = read(text)?;
            source.check_reads()?;
            anyhow::Ok(made)
        };
        let text: Box<dyn Read> = match self {
            Self::None => Box::new(bytes),
            Self::Gzip => Box::new(flate2::read::MultiGzDecoder::new(bytes)),
            Self::Zstd => Box::new(zstd::Decoder::new(bytes)?),
            Self::Bzip2 => Box::new(bzip2::read::MultiBzDecoder::new(bytes)),
            Self::Zip => return with_only_file_of_zip(source, read),
        };
        read(&mut BufReader::with_capacity(BUFFER_BYTES, text))
    }
}

fn with_only_file_of_zip<T>(
    source: &Source,
    read: impl FnOnce(&mut dyn BufRead) -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let (mut buffer, mut files) = (vec![0; RECOMMENDED_BUFFER_SIZE], Vec::new());
    let archive = ZipArchive::from_seekable(source.reader(0), &mut buffer)?;
    let mut entries = archive.entries(&mut buffer);
    while let Some(entry) = entries.next_entry()? {
        // macOS adds a folder of its own to the archives that it makes.
        if !entry.is_dir() && !entry.file_path().as_ref().starts_with(b"__MACOSX/") {
            files.push((entry.wayfinder(), entry.compression_method()));
        }
    }
    let [(position, method)] = files[..] else { bail!("the archive has {} files, not one; unpack it", files.len()) };
    let file = archive.get_entry(position)?;
    // The archive's own reader seeks for each read, which would cost a request to a bucket each time.
    let (start, end) = file.compressed_data_range();
    let bytes = source.reader(start).take(end - start);
    let text: Box<dyn Read> = match method {
        CompressionMethod::STORE => Box::new(bytes),
        CompressionMethod::DEFLATE => Box::new(flate2::read::DeflateDecoder::new(bytes)),
        _ => bail!("the archive is not compressed with Deflate; unpack it"),
    };
    read(&mut BufReader::with_capacity(BUFFER_BYTES, file.verifying_reader(text)))
}
