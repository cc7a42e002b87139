//! Encodes and decodes a scan request or its reply many times, to count instructions under Cachegrind. See journal/upgrades.md.
//!
//! `encodings ours|postcard|postbag-slim|postbag-full|messagepack|cbor PIECES ROUNDS`; with 0 pieces it is the reply.

use baton_catalog::FilePiece;
use baton_types::{
    Column, ColumnType, FileId, FileRef, Interval, QueryId, Value, Version, format,
    scan::{Aggregate, Expr, Filter, Function, Grouping, Output, Scan},
};
use baton_wire::{Piece, Produced, Request, RowsRead, RunScan, Scanned};
use serde::{Serialize, de::DeserializeOwned};
use std::hint::black_box;

fn request(pieces: u64) -> Request {
    let column = |name: &str, kind| Expr::Column(Column { name: name.into(), kind });
    let sum = |name| Aggregate { function: Function::Sum(column(name, ColumnType::Long)), filter: Filter::TRUE };
    let filter = Filter::In(column("advertiser", ColumnType::String), vec![Value::String("acme".into())]);
    let keys = vec![column("country", ColumnType::String)];
    let output = Output::Groups { keys, aggregates: ["bids", "wins", "cost_micros"].map(sum).into() };
    let piece = |number: u64| {
        let random = number.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let id = FileId { stamp: Version(1_000_000 + number), nonce: random };
        let file = FileRef { id, bytes: 50_000_000, checksum: !random, packed: None };
        let intervals = Interval::new(1_800_000_000_000, 1_800_003_600_000).into();
        Piece::File(FilePiece { file, section: 0, intervals, offsets: None, hidden: Vec::new() })
    };
    Request::RunScan(RunScan {
        query: QueryId(u64::MAX),
        scan: Scan { filter, output, top: None, sieve: None }.into(),
        pieces: (0..pieces).map(piece).collect(),
        read_through: false,
        striping: None,
        memory_bytes: 1 << 30,
        trial: None,
        grouping: Grouping::Whole { most_groups: 1 << 20 },
        standing: Default::default(),
        verify: false,
        origin: Default::default(),
    })
}

fn reply() -> Scanned {
    let produced = Produced::Partial { encoded: vec![7; 2_000].into(), decoded_bytes: 8_000 };
    Scanned { produced, covered: 20, declined: Vec::new(), read: RowsRead::default(), recheck: None }
}

/// Returns the encoded size.
fn round_trip<T: Serialize + DeserializeOwned>(encoding: &str, value: &T) -> usize {
    fn through<T>(bytes: Vec<u8>, decode: impl Fn(&[u8]) -> T) -> usize {
        black_box(decode(&bytes));
        bytes.len()
    }
    match encoding {
        "ours" => through::<T>(format::encode(value), |it| format::decode(it).unwrap()),
        "postcard" => through::<T>(postcard::to_stdvec(value).unwrap(), |it| postcard::from_bytes(it).unwrap()),
        "postbag-slim" => {
            through::<T>(postbag::to_slim_vec(value).unwrap(), |it| postbag::from_slim_slice(it).unwrap())
        }
        "postbag-full" => {
            through::<T>(postbag::to_full_vec(value).unwrap(), |it| postbag::from_full_slice(it).unwrap())
        }
        "messagepack" => through::<T>(rmp_serde::to_vec_named(value).unwrap(), |it| rmp_serde::from_slice(it).unwrap()),
        _ => {
            let mut bytes = Vec::new();
            ciborium::into_writer(value, &mut bytes).unwrap();
            through::<T>(bytes, |it| ciborium::from_reader(it).unwrap())
        }
    }
}

fn main() {
    let words: Vec<_> = std::env::args().skip(1).collect();
    let (encoding, pieces, rounds) = (&words[0], words[1].parse().unwrap(), words[2].parse().unwrap());
    let (request, reply) = (request(pieces), reply());
    let once = |_| if pieces == 0 { round_trip(encoding, &reply) } else { round_trip(encoding, &request) };
    println!("{} bytes", (0..rounds).map(once).max().unwrap_or(0));
}
