//! Against what `prost-reflect` writes and reads.

use crate::*;
use prost_reflect::{DynamicMessage, MessageDescriptor, SerializeOptions, prost::Message};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

const SCHEMA: &str = r#"syntax = "proto3";
    package shop;
    import "google/protobuf/timestamp.proto";
    import "google/protobuf/wrappers.proto";
    import "google/protobuf/struct.proto";
    message Tree {
        enum Colour { RED = 0; BLUE = 1; }
        int32 a = 1; sint32 b = 2; uint32 c = 3; fixed32 d = 4; sfixed32 e = 5;
        int64 f = 6; sint64 g = 7; uint64 h = 8; fixed64 i = 9; sfixed64 j = 10;
        double x = 11; bool yes = 12; string text = 13; bytes raw = 14; Colour colour = 15;
        optional int32 maybe = 16;
        oneof choice { string word = 17; Tree chosen = 18; }
        repeated sint64 packed = 19; repeated int32 loose = 20 [packed = false];
        repeated Tree children = 21; map<int32, string> names = 22; Tree next = 70000;
    }
    message Known {
        google.protobuf.Timestamp t = 1; google.protobuf.Int64Value n = 2; google.protobuf.Struct free = 3;
        int64 zero = 4; Tree.Colour colour = 5; Tree tree = 6;
    }"#;

fn descriptor(name: &str) -> MessageDescriptor {
    let mut pool = prost_reflect::DescriptorPool::global();
    let file = protox::file::File::from_source("shop.proto", SCHEMA).unwrap();
    pool.add_file_descriptor_proto(file.file_descriptor_proto().clone()).unwrap();
    pool.get_message_by_name(name).unwrap()
}

fn write(message: &MessageDescriptor, value: Value) -> Vec<u8> {
    DynamicMessage::deserialize(message.clone(), value).unwrap().encode_to_vec()
}

fn source(message: &str) -> Value {
    json!({"kafka": "k", "format": "protobuf", "schema": SCHEMA, "message": message})
}

fn tree(random: &mut StdRng, depth: u32) -> Value {
    let long = random.random::<i64>() >> random.random_range(0..64);
    let (small, unsigned) = (long as i32, long as u64);
    let mut fields = json!({
        "a": small, "b": small, "c": small as u32, "d": small as u32, "e": small, "f": long, "g": long, "h": unsigned,
        "i": unsigned, "j": long, "x": long as f64 / 7.0 + 0.5, "yes": true, "text": format!("é{long}"), "raw": "AP8=",
        "colour": long & 1, "maybe": long & 1, "packed": [long, 0], "loose": [small, 1], "names": {(long & 3).to_string(): "v"},
    });
    fields.as_object_mut().unwrap().retain(|_, _| random.random_bool(0.5));
    match *["word", "chosen", "children", "next"].choose(random).unwrap() {
        "word" => fields["word"] = "".into(),
        _ if depth == 0 => {}
        "children" => fields["children"] = json!([tree(random, depth - 1), tree(random, depth - 1)]),
        name => fields[name] = tree(random, depth - 1),
    }
    fields
}

/// Several messages in a row are one message, in which fields come out of order and more than once.
#[test]
fn it_agrees_with_prost_reflect_on_merged_messages() {
    let (spec, message, random) = (table(&[], source("Tree")), descriptor("shop.Tree"), &mut StdRng::seed_from_u64(1));
    let options = SerializeOptions::new().stringify_64_bit_integers(false).skip_default_fields(false);
    for _ in 0..2_000 {
        let mut bytes: Vec<_> = (0..random.random_range(0..4)).flat_map(|_| write(&message, tree(random, 3))).collect();
        if random.random_bool(0.2) {
            bytes.truncate(random.random_range(0..=bytes.len()));
        }
        let expected = DynamicMessage::decode(message.clone(), &bytes[..]).ok();
        let expected = expected.map(|it| it.serialize_with_options(serde_json::value::Serializer, &options).unwrap());
        assert_eq!(as_json(&spec.source, &bytes).ok(), expected);
    }
}

#[test]
fn absent_fields_have_their_defaults_and_well_known_types_their_meanings() {
    let columns =
        ["n long", "free json", "zero long", "colour string", "number long from=colour", "a long from=tree.a"];
    let (spec, message) = (table(&columns, source("shop.Known")), descriptor("shop.Known"));
    let full = json!({"t": "1970-01-01T00:00:01.5Z", "n": 0, "free": {"k": [1.5, null, "s"]}, "colour": 1, "tree": {}});
    let (full, bare) = (write(&message, full), write(&message, json!({"t": "1970-01-01T00:00:02Z"})));
    let (unknown_field, wrong_type) = ([&bare[..], &[0x78, 1]].concat(), [&bare[..], &[0x22, 0]].concat());
    let (rows, outcomes) = shape(&spec, &[full, wrong_type, unknown_field, Vec::new(), b"nonsense".into()]);
    assert_eq!(
        rows,
        json!([[1_500, 0, r#"{"k":[1.5,null,"s"]}"#, 0, "BLUE", 1, 0], [2_000, null, null, 0, "RED", 0, null]])
    );
    assert_starts(&outcomes, &["1", "zero: expected another type", "1", "t: missing", "malformed Protobuf"]);
}
