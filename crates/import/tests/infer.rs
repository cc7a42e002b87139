//! From a file's bytes to a table, and from that table to the rows that it would store.

use arrow_array::{builder::*, types::Int32Type, *};
use arrow_cast::display::array_value_to_string;
use arrow_schema::{DataType, Field};
use baton_decode::{Record, Shaper};
use baton_import::{
    infer::{Hints, Profile, propose},
    input::{Binding, Input, NullMarkers, Source},
    sample::Sample,
};
use baton_segment::Rows;
use baton_types::{TableSpec, convert::LIKELY_TIMES, time};
use serde_json::Value;
use std::{io::Write, ops::ControlFlow, sync::Arc};

/// The columns, then the first rows, then the notes, a line each. No record may be rejected.
fn try_describe(name: &str, bytes: impl AsRef<[u8]>, hints: Hints, is_cut: bool) -> anyhow::Result<Vec<String>> {
    let input = Input::open(name.into(), Source::memory(bytes.as_ref().to_vec().into()), None)?;
    let sample = Sample::of_file(input, is_cut, NullMarkers::new(&[]))?;
    let proposal = sample.propose("t", &hints)?;
    let preview = sample.preview(&TableSpec::from_json(&proposal.table.to_string())?)?;
    assert_eq!(preview.tally.rejections, []);
    let column = |it: &Value| it.as_object().unwrap().values().filter_map(Value::as_str).collect::<Vec<_>>().join(" ");
    let columns: Vec<_> = proposal.table["columns"].as_array().unwrap().iter().map(column).collect();
    let cell =
        |it: &ArrayRef, row| if it.is_null(row) { "∅".into() } else { array_value_to_string(it, row).unwrap() };
    let row = |row| preview.rows.columns().iter().map(|it| cell(it, row)).collect::<Vec<_>>().join(" ");
    Ok([columns.join(", ")].into_iter().chain((0..preview.rows.num_rows()).map(row)).chain(proposal.notes).collect())
}

#[track_caller]
fn describe(name: &str, bytes: impl AsRef<[u8]>) -> Vec<String> {
    try_describe(name, bytes, Hints::default(), false).unwrap()
}

#[track_caller]
fn refusal(name: &str, bytes: impl AsRef<[u8]>) -> String {
    format!("{:#}", try_describe(name, bytes, Hints::default(), false).unwrap_err())
}

/// The type, and perhaps the format, of a CSV column with these cells.
fn type_of(cells: &str) -> String {
    let lines: String = cells.split('|').map(|cell| format!("0,\"{cell}\"\n")).collect();
    describe("a.csv", format!("__time,x\n{lines}"))[0].replace("__time timestamp, x ", "")
}

#[test]
fn a_column_gets_the_narrowest_type_that_loses_nothing() {
    for (cells, expected) in [
        ("1|-2| 3 ||NA|\\N", "long"),
        ("1|2.5|1e3|NaN", "double"),
        ("9007199254740993|1", "long"),
        ("9007199254740993|0.5", "string"),
        ("18446744073709551616|1", "string"),
        ("12|007", "string"),
        ("+4930123", "string"),
        ("true|FALSE", "boolean"),
        ("true|2", "string"),
        ("t|f|", "boolean"),
        ("f|f", "string"),
        ("1.5|inf|-inf|Infinity", "double"),
        ("1,249.50|99.99", "double 1,234.5"),
        ("1,249|99|-1,000,000", "long 1,234.5"),
        ("1.249,50|99,99", "double 1.234,5"),
        ("1\u{a0}249,50|99,99", "double 1.234,5"),
        ("1,249.50|1.249,50", "string"),
        ("1,249|007", "string"),
        ("1\u{a0}200|−3", "long 1,234.5"),
        ("555 123 456", "string"),
        ("1799049600|1799049601", "long"),
        ("2027-01-04|NULL", "date"),
        ("2027-01-04|2027-01-04 00:00:00", "timestamp"),
        ("2027-01-04|soon", "string"),
        ("1/2/2027|1/13/2027", "date M/d/yyyy"),
        ("1/2/2027 3:04|13/1/2027 15:04", "timestamp d/M/yyyy H:mm"),
        ("1/2/2027", "string"),
        ("1.2.3", "string"),
        ("01-01-2026|02-01-2026", "string"),
        ("01.01.2026|02.01.2026", "string"),
        ("01-13-2026|02-01-2026", "date M-d-yyyy"),
        ("13.01.2026|02.01.2026", "date d.M.yyyy"),
        ("2024-001|2024-002", "string"),
        ("2024-W10|2024-W11", "string"),
        ("2024-01|2024-02", "string"),
        ("2024-01-05-01", "string"),
        ("4711-1-2", "string"),
        ("9999-12-31|2027/1/4", "date"),
        ("0044-03-15 08:00:00+00 BC", "string"),
        ("2310009E13|12E3", "string"),
        ("2027-01-04T10|2027-01-04T11", "timestamp"),
    ] {
        assert_eq!(type_of(cells), expected, "{cells}");
    }
    let far_down = ["1"; 5_000].join("|") + "|1.5";
    assert_eq!(type_of(&far_down), "double");
}

#[test]
fn numbers_among_times_are_refused_whatever_their_share_and_order() {
    for stray in ["20240305", "2024030508", "202403050815", "1709625600"] {
        for count in [2, 30, 70] {
            let (times, strays) = ("2024-03-04T08:00:00Z\n".repeat(100 - count), format!("{stray}\n").repeat(count));
            for cells in [format!("{times}{strays}"), format!("{strays}{times}")] {
                assert!(refusal("a.csv", format!("__time\n{cells}")).contains("only some of the times"), "{cells}");
            }
        }
    }
}

#[test]
fn the_event_time_is_the_first_field_that_holds_times() {
    let time = |csv: &str| describe("a.csv", csv)[0].split(", ").next().unwrap().replace("__time timestamp ", "");
    assert_eq!(time("a,b\n2027-01-04T08:00:00Z,2027-01-05T08:00:00Z"), "a");
    assert_eq!(time("born,seen\n1990-01-04,2027-01-05T08:00:00Z"), "seen");
    assert_eq!(time("a,b\n2027-01-04 08:00,2027-01-05 08:00\n,2027-01-05 08:00"), "b");
    assert_eq!(time("user_id,createdAt\n1799049600,1799049600.5"), "createdAt epoch_s");
    assert_eq!(time("n,ts\n1,1799049600000000"), "ts epoch_us");
    assert_eq!(time("n,m\n1,1799049600000"), "m");
    assert_eq!(time("n,date\n1,20270104"), "date yyyyMMdd");
    assert_eq!(time("a,__time\n2027-01-04 08:00,1799049600"), "epoch_s");
    assert!(refusal("a.csv", "user_id,n\n1799049600,2027").contains("no field holds times"));
    assert!(refusal("a.csv", "d,n\n1/2/2027,1").contains("could be M/d/yyyy or d/M/yyyy"));

    let told = |column: &str, format: Option<&str>| {
        let hints = Hints { time_column: Some(column.into()), time_format: format.map(Into::into), ..Hints::default() };
        try_describe("a.csv", "a,d\n2027-01-04,1/2/2027", hints, false)
    };
    assert_eq!(told("d", Some("d/M/yyyy")).unwrap()[1], "2027-02-01T00:00:00 2027-01-04T00:00:00");
    assert!(told("e", None).unwrap_err().to_string().contains("which are a, d"));
}

#[test]
fn a_marker_is_null_among_strings_only_if_it_cannot_be_a_value_and_the_file_uses_it_elsewhere() {
    let kept = describe("a.csv", "__time,country,n\n0,NA,1\n1000000000001,,\n1000000000002,DE,3\n");
    assert_eq!(kept[1..3], ["1970-01-01T00:00:00 NA 1", "2001-09-09T01:46:40.001 ∅ ∅"]);
    assert!(kept[4].contains("NA is kept as text in country"));
    let namibia = describe("a.csv", "__time,country,n\n0,NA,1\n1000000000001,\"\",NA\n");
    assert_eq!(namibia[1..3], ["1970-01-01T00:00:00 NA 1", "2001-09-09T01:46:40.001  ∅"]);
    assert!(namibia.last().unwrap().contains("--null 'NA' makes it null"));
    let missing = describe("a.csv", "__time,tail,n\n0,\\N,1\n1000000000001,N1,\\N\n");
    assert_eq!(missing[1..3], ["1970-01-01T00:00:00 ∅ 1", "2001-09-09T01:46:40.001 N1 ∅"]);
    assert!(missing[3].contains("\\N marks missing values in n"));
}

#[test]
fn names_are_made_fit_and_kept_apart() {
    let csv = ";__time;size (m);size m;__x;a.b\n1;0;1;2;3;4\n";
    let expected = "__time timestamp, column_1 long, size m_2 long size (m), size m long, x long __x, a.b long";
    assert_eq!(describe("a", csv)[..2], [expected, "1970-01-01T00:00:00 1 1 2 3 4"]);
    let json = r#"{"__time": 0, "a": {"b": 1, "c.d": 2}, "a_b": 3}"#;
    let expected = "__time timestamp, a_b_2 long a.b, a_c.d long a['c.d'], a_b long";
    assert_eq!(describe("a", json)[..2], [expected, "1970-01-01T00:00:00 1 2 3"]);
}

const BIDS: &str = r#"
{"id": "1", "at": {"ms": 1799049600000}, "site": {"cat": ["a"]}, "ext": {"a": 1}, "imp": [{"floor": 1}, {"floor": 1.5}]}
{"id": "2", "at": {"ms": 1799049600001}, "site": {"cat": []}, "ext": {"b": 1}, "imp": [], "mixed": [1, "a"]}
{"id": "3", "at": {"ms": 1799049600002}, "ext": {"c": {}}, "tags": [{"key": "k", "value": 1}]}"#;

#[test]
fn objects_become_columns_or_json_and_arrays_can_become_rows() {
    let kept = describe("a.ndjson", BIDS);
    let columns =
        "__time timestamp at.ms, id string, site_cat string[] site.cat, ext json, imp json, mixed json, tags json";
    assert_eq!([&kept[0], &kept[3]], [columns, r#"2027-01-04T08:00:00.002 3 ∅ {"c":{}} ∅ ∅ {"k":1}"#]);

    let exploded =
        |path: &str| try_describe("a.ndjson", BIDS, Hints { explode: Some(path.into()), ..Hints::default() }, false);
    let rows = exploded("imp").unwrap();
    assert_eq!(rows[0], columns.replace("imp json", "imp_floor double imp.floor"));
    assert_eq!(rows[2], r#"2027-01-04T08:00:00 1 ["a"] {"a":1} 1.5 ∅ ∅"#);
    assert!(exploded("site.cat").unwrap()[0].contains("site_cat string site.cat"));
    let hints = Hints { explode: Some("a.b.c".into()), ..Hints::default() };
    let deep = try_describe("a", r#"{"__time": 0, "a": [{"x": 1, "b": [{"c": [{"y": 2}]}]}]}"#, hints, false);
    assert_eq!(deep.unwrap()[0], "__time timestamp, a_x long a.x, c_y long a.b.c.y");
    assert!(exploded("id").unwrap_err().to_string().contains("not an array"));
}

#[test]
fn exploded_elements_that_are_not_objects_are_kept() {
    let records = r#"{"__time": 0, "a": ["x", [1]]}
{"__time": 0, "a": {"b": 2}}"#;
    let rows = try_describe("a.json", records, Hints { explode: Some("a".into()), ..Hints::default() }, false).unwrap();
    assert_eq!(rows[0], "__time timestamp, a json, a_b long a.b");
    let values: Vec<_> = rows[1..4].iter().map(|row| row.split_once(' ').unwrap().1).collect();
    assert_eq!(values, [r#""x" ∅"#, "[1] ∅", r#"{"b":2} 2"#]);
}

#[test]
fn points_that_may_separate_thousands_make_no_fractions() {
    for (delimiter, beside, cells, expected) in [
        (';', "19,99|-|k.A.", "1.253|2.001|3.999", "string"),
        (';', "+3,10 EUR|3,-|4", "1.253|2.001|3.999", "string"),
        (';', "19,99|2,50|3", "1.253|0.001|3.999", "double"),
        (';', "19,99|2,50|3", "192.168.100.101|172.217.168.110|0", "string"),
        (';', "19,99|2,50|3", "192.168.100.101|172.217.168.910|0", "string"),
        (';', "19,99|2,50|3", "1.12.100|2.10.250|3.999", "string"),
        (';', "[1,2]|[3,4]|[5,6]", "1.253|2.001|3.999", "string"),
        (';', "a|b|c", "1.250|980|3.999", "string"),
        (';', "a|b|c", "1.250|-1|0", "string"),
        (';', "a|b|c", "1.125|2|3", "string"),
        (',', "a|b|c", "1.250|980|3.999", "double"),
        (',', "19,99|2,50|3", "1.253|2.001|3.999", "string"),
        (',', "4|3,17|12", "1.250|2.001|3.999", "double"),
        (',', "4|3,17|12", "1.250|980|3.999", "double"),
    ] {
        let line = |(a, x)| format!("0{delimiter}\"{a}\"{delimiter}{x}\n");
        let lines: String = beside.split('|').zip(cells.split('|')).map(line).collect();
        let columns = describe("a.csv", format!("__time{delimiter}a{delimiter}x\n{lines}")).remove(0);
        assert!(columns.ends_with(expected), "{lines} gave {columns}");
    }
}

#[test]
fn a_header_with_numbers_gets_a_note_if_there_are_no_times() {
    let hints = Hints { fixed_time: Some("2027-01-04".into()), ..Hints::default() };
    let notes = |text: &'static str| {
        let input = Input::open("a.csv".into(), Source::memory(text.into()), None).unwrap();
        Sample::of_file(input, false, NullMarkers::new(&[])).unwrap().propose("t", &hints).unwrap().notes.concat()
    };
    assert!(notes("DE,500\nUS,7\n").contains("taken for the header"));
    assert_eq!(notes("country,n\nUS,7\n"), "");
}

#[test]
fn profiles_of_parts_merge_into_that_of_the_whole() {
    let profile = |records: &[&str]| {
        let mut profile = Profile::default();
        records.iter().for_each(|record| profile.add_json(record.as_bytes()).unwrap());
        profile
    };
    let table = |profile: &Profile| propose("t", profile, Value::Null, &Hints::default()).unwrap().table;
    let records: Vec<_> = BIDS.trim().lines().collect();
    for cut in 0..=records.len() {
        let mut merged = profile(&records[..cut]);
        merged.merge(&profile(&records[cut..]));
        assert_eq!(table(&merged), table(&profile(&records)));
    }
}

fn zip(text: &str) -> Vec<u8> {
    let mut archive = rawzip::ZipArchiveWriter::new(Vec::new());
    let (mut entry, checks) =
        archive.new_file("a").compression_method(rawzip::CompressionMethod::DEFLATE).start().unwrap();
    let mut writer = checks.wrap(flate2::write::DeflateEncoder::new(&mut entry, Default::default()));
    writer.write_all(text.as_bytes()).unwrap();
    let (encoder, descriptor) = writer.finish().unwrap();
    encoder.finish().unwrap();
    entry.finish(descriptor).unwrap();
    archive.finish().unwrap()
}

#[test]
fn layouts_and_compressions_are_told_by_content() {
    let lines = "\u{feff}{\"__time\": 0, \"s\": \"}\\\"\"}\n{\"__time\": 1000000000001}\n";
    let expected = describe("a", lines);
    assert_eq!(expected[1..], ["1970-01-01T00:00:00 }\"", "2001-09-09T01:46:40.001 ∅"]);
    let mut gzip = flate2::write::GzEncoder::new(Vec::new(), Default::default());
    let mut bzip2 = bzip2::write::BzEncoder::new(Vec::new(), Default::default());
    for writer in [&mut gzip as &mut dyn Write, &mut bzip2] {
        writer.write_all(lines.as_bytes()).unwrap();
    }
    let array = "[{\"__time\": 0, \"s\": \"}\\\"\"},\n {\"__time\": 1000000000001}]";
    for bytes in [
        gzip.finish().unwrap(),
        bzip2.finish().unwrap(),
        zip(lines),
        zstd::encode_all(lines.as_bytes(), 1).unwrap(),
        array.into(),
        "{\n \"__time\": 0,\n \"s\": \"}\\\"\"\n}\n{\n \"__time\": 1000000000001\n}".into(),
        "__time\ts\n0\t\"}\"\"\"\n1000000000001\t\n".into(),
    ] {
        assert_eq!(describe("a", bytes), expected);
    }
    for unfinished in [&array[..array.len() - 1], &array[..array.len() - 3]] {
        assert!(refusal("a", unfinished).contains("line 2: the file ends before"));
        assert_eq!(try_describe("a", unfinished, Hints::default(), true).unwrap()[..2], expected[..2]);
    }
    assert!(refusal("a", "[1]").contains("must be a JSON object"));
    assert!(refusal("a.csv", "a,b\n").contains("no records"));
}

#[test]
fn parquet_keeps_its_declared_types() {
    let decimal = |digits, scale| Decimal128Array::from(vec![1_250]).with_precision_and_scale(digits, scale).unwrap();
    let point = StructArray::from(vec![(
        Arc::new(Field::new("x", DataType::Float32, true)),
        Arc::new(Float32Array::from(vec![0.5])) as ArrayRef,
    )]);
    let mut map = MapBuilder::new(None, StringBuilder::new(), Int64Builder::new());
    map.keys().append_value("k");
    map.values().append_value(1);
    map.append(true).unwrap();
    let columns: Vec<(&str, ArrayRef)> = vec![
        ("day", Arc::new(Date32Array::from(vec![1]))),
        ("start", Arc::new(TimestampMicrosecondArray::from(vec![1_000]).with_timezone("Europe/Paris"))),
        ("end", Arc::new(TimestampNanosecondArray::from(vec![None]))),
        ("fare", Arc::new(decimal(9, 2))),
        ("count", Arc::new(decimal(9, 0))),
        ("zip", Arc::new(DictionaryArray::<Int32Type>::from_iter(["12"]))),
        ("stops", Arc::new(ListArray::from_iter_primitive::<Int32Type, _, _>([Some([Some(1), None])]))),
        ("at", Arc::new(point)),
        ("tags", Arc::new(map.finish())),
        ("id", Arc::new(BinaryArray::from_iter_values([[0xff, 1]]))),
    ];
    let batch = RecordBatch::try_from_iter(columns).unwrap();
    let mut writer = parquet::arrow::ArrowWriter::try_new(Vec::new(), batch.schema(), None).unwrap();
    writer.write(&batch).unwrap();
    let expected = [
        "__time timestamp start, day date, end timestamp, fare double, count long, zip string, stops long[], \
         at_x double at.x, tags json, id string hex",
        r#"1970-01-01T00:00:00.001 1970-01-02T00:00:00 ∅ 12.5 1250 12 [1,null] 0.5 {"k":1} ff01"#,
    ];
    assert_eq!(describe("a", writer.into_inner().unwrap())[..2], expected);
}

#[test]
fn an_array_loses_neither_elements_nor_digits() {
    for array in [
        r#"[{"key":1,"value":1}]"#,
        r#"[{"key":"a","value":1},{"key":"a","value":2}]"#,
        r#"[{"key":"a","value":1},2]"#,
        r#"[{"key":"a","value":{}}]"#,
        r#"[{"key":"a","value":{"arrayValue":[77]}}]"#,
        r#"[{"key":"a","value":{"arrayValue":{"values":[{"kvlistValue":{"values":[77]}}]}}}]"#,
        r#"[{"key":"a","value":1},{"key":"b","value":{"intValue":"007"}}]"#,
    ] {
        assert_eq!(
            describe("a", format!(r#"{{"__time": 0, "x": {array}}}"#))[1],
            format!("1970-01-01T00:00:00 {array}")
        );
    }
    let wrapped = r#"{"__time": 0, "x": [{"key": "a", "value": {"intValue": "7"}}, {"key": "b", "value": {}}]}"#;
    assert_eq!(describe("a", wrapped)[1], r#"1970-01-01T00:00:00 {"a":7,"b":null}"#);
    let long = describe("a", r#"{"__time": 0, "x": [89014103211118510720]}"#);
    assert_eq!(long[1], r#"1970-01-01T00:00:00 ["89014103211118510720"]"#);
}

/// The first row that a table with these further columns stores of a file, or why it stores none.
fn stored(name: &str, bytes: Vec<u8>, columns: &str) -> String {
    let spec = format!(r#"{{"name": "t", "columns": [{{"name": "__time", "type": "timestamp"}}, {columns}]}}"#);
    let input = Input::open(name.into(), Source::memory(bytes.into()), None).unwrap();
    let sample = Sample::of_file(input, false, NullMarkers::new(&[])).unwrap();
    match sample.preview(&TableSpec::from_json(&spec).unwrap()) {
        Ok(it) if it.tally.rejections.is_empty() => {
            it.rows.columns()[1..].iter().map(|it| array_value_to_string(it, 0).unwrap()).collect::<Vec<_>>().join(" ")
        }
        Ok(it) => format!("refused: {}", it.tally.rejections[0]),
        Err(error) => format!("refused: {error:#}"),
    }
}

#[test]
fn text_for_json_or_an_array_is_read_alike_from_csv_and_parquet() {
    let (json, array) = (r#"{"name": "x", "type": "json"}"#, r#"{"name": "x", "type": "string[]"}"#);
    let path = r#"{"name": "y", "type": "string", "from": "x.a"}"#;
    for (text, columns, expected) in [
        ("true", json, "true"),
        (r#""a\n""#, json, r#""a\n""#),
        (r#"{"b": "é", "a": [1.5]}"#, json, r#"{"a":[1.5],"b":"é"}"#),
        (r#"{"a": 1"#, json, "refused"),
        ("word", json, "refused"),
        ("word", array, r#"["word"]"#),
        ("[1.10, null]", array, r#"["1.10",null]"#),
        ("[1] 2", array, "refused"),
        (r#"{"a": "b"}"#, path, "b"),
        ("NA", r#"{"name": "x", "type": "string"}, {"name": "n", "type": "long", "from": "x"}"#, "refused"),
    ] {
        let columns_of_file: [(_, ArrayRef); 2] =
            [("__time", Arc::new(Int64Array::from(vec![0]))), ("x", Arc::new(StringArray::from(vec![text])))];
        let batch = RecordBatch::try_from_iter(columns_of_file).unwrap();
        let mut writer = parquet::arrow::ArrowWriter::try_new(Vec::new(), batch.schema(), None).unwrap();
        writer.write(&batch).unwrap();
        let csv = format!("__time,x\n0,\"{}\"\n", text.replace('"', "\"\""));
        for (name, bytes) in [("a.parquet", writer.into_inner().unwrap()), ("a.csv", csv.into())] {
            let stored = stored(name, bytes, columns);
            assert_eq!(stored.split(": ").next(), Some(expected), "{text} in {name}: {stored}");
        }
    }
}

fn is_doubted(spec: &TableSpec, fields: &str) -> bool {
    Binding::new(spec, fields.split(',').map(String::from)).doubt().is_some()
}

#[test]
fn a_file_is_doubted_only_if_it_may_hold_rows_that_shaping_would_change() {
    let helper = r#"{"name": "h", "type": "long", "stored": false}"#;
    for (column, source, doubts) in [
        ("}".into(), r#""where": "n > 0""#, [false, false]),
        (r#", "from": "a.n"}"#.into(), "", [true, true]),
        (r#", "from": "h"}"#.into(), "", [true, false]),
        (r#", "from": "n.inner"}"#.into(), "", [true, true]),
        (r#", "as": "n * 2"}"#.into(), "", [true, true]),
        (r#", "format": "1.234,5"}"#.into(), "", [true, true]),
        (format!(r#", "as": "h"}}, {helper}"#), "", [true, false]),
        (format!("}}, {helper}"), r#""where": "h > 0""#, [true, false]),
        ("}".into(), r#""explode": "n""#, [true, true]),
    ] {
        let columns = format!(r#"{{"name": "__time", "type": "timestamp"}}, {{"name": "n", "type": "long"{column}"#);
        let text = format!(r#"{{"name": "t", "columns": [{columns}], "source": {{{source}}}}}"#);
        let spec = TableSpec::from_json(&text).unwrap();
        assert_eq!(["__time,n", "__time,n,h"].map(|fields| is_doubted(&spec, fields)), doubts, "{text}");
        assert_eq!(is_doubted(&spec, "__TIME,N,note"), doubts[0], "{text}");
    }
}

#[test]
fn an_export_is_doubted_after_one_of_its_columns_was_dropped_or_renamed() {
    let table = |other: &str| {
        let columns = r#"{"name": "__time", "type": "timestamp"}, {"name": "n", "type": "long", "as": "n * 2"}"#;
        TableSpec::from_json(&format!(r#"{{"name": "t", "columns": [{columns}{other}]}}"#)).unwrap()
    };
    let exported = table(r#", {"name": "a", "type": "long"}"#);
    for other in ["", r#", {"name": "b", "type": "long", "was": "a"}"#] {
        assert!(is_doubted(&table(other).succeeding(Some(&exported)).unwrap(), "__time,n,a"), "{other}");
    }
}

#[test]
fn a_marker_without_quotes_is_null_in_a_file_that_quotes_all_text() {
    let countries = |text: &str| describe("a.csv", text)[1..4].iter().map(|it| it[20..].to_owned()).collect::<Vec<_>>();
    let of_r = "\"__time\",\"country\"\n0,\"DE\"\n0,NA\n0,\"NA\"\n";
    assert_eq!(countries(of_r), ["DE", "∅", "NA"]);
    assert_eq!(countries(&of_r.replace("\"DE\"", "DE")), ["DE", "NA", "NA"]);
}

#[test]
fn a_long_cell_that_the_table_ignores_is_no_obstacle() {
    let csv = format!("__time,n,page\n0,1,{}\n", "x".repeat(2 << 20));
    assert_eq!(stored("a.csv", csv.into(), r#"{"name": "n", "type": "long"}"#), "1");
}

#[test]
fn parquet_with_two_columns_of_one_name_is_refused() {
    let column: (_, ArrayRef) = ("n", Arc::new(Int64Array::from(vec![0])));
    let batch = RecordBatch::try_from_iter([column.clone(), column]).unwrap();
    let mut writer = parquet::arrow::ArrowWriter::try_new(Vec::new(), batch.schema(), None).unwrap();
    writer.write(&batch).unwrap();
    let input = Input::open("a.parquet".into(), Source::memory(writer.into_inner().unwrap().into()), None).unwrap();
    assert!(input.fields().is_err_and(|error| error.to_string().contains("two columns")));
}

/// Whether a load into a `__time` with these further settings is refused for its numbers.
fn is_refused_for_numbers(name: &str, text: &str, format: &str) -> bool {
    let spec = format!(r#"{{"name": "t", "columns": [{{"name": "__time", "type": "timestamp"{format}}}]}}"#);
    let (input, spec) =
        (Input::open(name.into(), Source::memory(text.to_owned().into()), None), TableSpec::from_json(&spec).unwrap());
    let mut rows = Rows::new(&spec);
    let (mut shaper, mut is_refused) = (Shaper::for_loads(&spec, &rows, baton_types::Format::NEWEST).unwrap(), false);
    let read = input.unwrap().read_events(0..u64::MAX, &spec, &NullMarkers::new(&[]), &mut |event| {
        is_refused |= shaper.push(&mut rows, Record::of(event)).into_result().is_err();
        Ok(ControlFlow::Continue(()))
    });
    read.unwrap();
    is_refused
}

#[test]
fn numbers_that_are_no_likely_milliseconds_need_a_format() {
    for (name, text, format, is_doubted) in [
        ("a.csv", "__time\n1704067200\n1704067201\n", "", true),
        ("a.ndjson", "{\"__time\": 1704067200}\n", "", true),
        ("a.csv", "__time\n1704067200\n", r#", "format": "epoch_ms""#, false),
        ("a.csv", "__time\n1704067200\n", r#", "format": "epoch_s""#, false),
        ("a.csv", "__time\n1704067200000\n", "", false),
        ("a.csv", "__time\n20240305\n0\n20240306\n", "", true),
        ("a.csv", "__time\n202403050815\n", "", true),
        ("a.ndjson", "{\"__time\": 20240305080001}\n", "", true),
        ("a.ndjson", "{\"__time\": \"20240305080001\"}\n", "", false),
        ("a.csv", "__time\n0\n1704067200\n", "", true),
        ("a.csv", "__time\n0\n1728000000\n", "", true),
        ("a.csv", "__time\n864000000\n1728000000\n", "", true),
        ("a.csv", "__time\n2764800001\n8294400001\n", "", true),
        ("a.csv", "__time\n2764800001\n8294400001\n9294400001\n", "", true),
        ("a.csv", "__time\n1704067201\n17096256011\n17096256011\n", "", true),
        ("a.csv", "__time\n-5000\n12345\n1704067201\n1704067202\n1709625600000\n", "", true),
        ("a.csv", "__time\n100000000000\n202403050815\n202403050816\n1709625600000\n", "", true),
        ("a.csv", "__time\n12345\n1704067201\n1709625600000\n", "", true),
        ("a.csv", "__time\n-5000\n12345\n1704067201\n1709625600000\n", "", true),
        ("a.csv", "__time\n45356\n", "", true),
        ("a.csv", "__time\n45000\n", "", true),
        ("a.csv", "__time\n2024\n", "", true),
        ("a.csv", "__time\n-5000\n2024-03-05\n", r#", "format": "epoch_ms""#, false),
        ("a.csv", "__time\n500000000.0\n", "", true),
        ("a.csv", "__time\n1704067200.5\n", "", false),
        ("a.csv", "__time\n-2208988800000\n1704067200\n1709625600000\n", "", true),
        ("a.csv", "__time\n-600000000000\n1704067200\n1709625600000\n", "", true),
        ("a.csv", "__time\n-600000000000\n-500000000000\n1704067200\n1709625600000\n", "", true),
        ("a.csv", "__time\n1970-01-20T00:00:00Z\n", "", false),
    ] {
        assert_eq!(is_refused_for_numbers(name, text, format), is_doubted, "{text}");
    }
}

/// Each way to write some times of a year, with the times that the cells mean.
fn spellings(year: i64) -> Vec<(&'static str, Vec<(String, i64)>)> {
    let times = [5, 6, 17, 28].map(|day| time::parse(&format!("{year}-03-{day:02}T08:15:07Z")).unwrap());
    let digits = |count: usize, grain: i64| {
        times.map(|it| (time::format(it).replace(['-', 'T', ':'], "")[..count].to_owned(), it - it.rem_euclid(grain)))
    };
    let counted = |per_second: i64| times.map(|it| ((it / 1_000 * per_second).to_string(), it));
    let all = [
        ("iso", times.map(|it| (time::format(it), it))),
        ("s", counted(1)),
        ("ms", counted(1_000)),
        ("us", counted(1_000_000)),
        ("ns", counted(1_000_000_000)),
        ("day", digits(8, time::DAY)),
        ("minute", digits(12, time::MINUTE)),
        ("second", digits(14, time::SECOND)),
    ];
    let hours = (year >= 1990).then(|| ("hour", digits(10, time::HOUR)));
    all.into_iter().chain(hours).map(|(name, cells)| (name, cells.into())).collect()
}

/// The times that an inferred table stores of these cells, or `None` if their load would fail.
fn inferred_times(cells: &[String]) -> Option<Vec<i64>> {
    let text = format!("__time\n{}\n", cells.join("\n"));
    let input = Input::open("a.csv".into(), Source::memory(text.into()), None).unwrap();
    let nulls = NullMarkers::new(&[]);
    let table =
        Sample::of_file(input.clone(), false, nulls.clone()).unwrap().propose("t", &Hints::default()).ok()?.table;
    let spec = TableSpec::from_json(&table.to_string()).unwrap();
    let distinct: std::collections::BTreeSet<_> = cells.iter().collect();
    let stored = |cell: &String| {
        let input = Input::open("a.csv".into(), Source::memory(format!("__time\n{cell}\n").into()), None).unwrap();
        let preview = Sample::of_file(input, false, nulls.clone()).unwrap().preview(&spec).unwrap();
        let times = preview.rows.column(0).as_any().downcast_ref::<TimestampMillisecondArray>().unwrap();
        Some((cell.clone(), times.iter().next()??))
    };
    let times: std::collections::BTreeMap<_, _> = distinct.into_iter().map(stored).collect::<Option<_>>()?;
    Some(cells.iter().map(|cell| times[cell]).collect())
}

#[test]
fn any_mix_of_times_is_inferred_rightly_or_refused() {
    let all: Vec<_> = [1955, 1985, 2024].into_iter().flat_map(spellings).collect();
    for ((first, usual), (second, strays)) in all.iter().flat_map(|a| all.iter().map(move |b| (a, b))) {
        for (count, zeros) in [(1, 0), (30, 0), (12, 30)] {
            let mixed = usual.iter().cycle().take(30).chain(strays.iter().cycle().take(count));
            let (mut cells, meant): (Vec<_>, Vec<_>) = mixed.cloned().unzip();
            cells.extend(vec!["0".to_owned(); zeros]);
            let stored = inferred_times(&cells);
            assert!(stored.is_none_or(|it| it.starts_with(&meant)), "{first} and {second}: {cells:?}");
        }
    }
}

#[test]
fn times_that_are_written_alike_are_inferred_beside_placeholders() {
    for (name, written) in spellings(2024).into_iter().filter(|(name, _)| *name != "hour") {
        let placeholders: &[_] = match name {
            "iso" => &["0", "-1", "9999-12-31"],
            "s" => &[
                "0",
                "-1",
                "253402300799",
                "-62135596800",
                "-2208988800",
                "9999999999",
                "2147483647",
                "-3600",
                "28800",
            ],
            "ms" => &["0", "-1", "253402300799000", "-62135596800000", "32503680000000", "-3600000"],
            "us" | "ns" => &["0", "-1"],
            "day" => &["99991231", "19000101"],
            _ => &[],
        };
        let (cells, meant): (Vec<_>, Vec<_>) = written.iter().cycle().take(40).cloned().unzip();
        for odd in placeholders.iter().map(Some).chain([None]) {
            let cells: Vec<_> = cells.iter().cloned().chain(odd.map(|it| it.to_string())).collect();
            assert!(inferred_times(&cells).is_some_and(|it| it.starts_with(&meant)), "{name} beside {odd:?}");
        }
    }
    for (step, per_second, column) in
        [(250_007, 1, "__time timestamp epoch_s"), (250_007_001, 1_000, "__time timestamp")]
    {
        let series: Vec<_> = (0..16_000_i64).map(|it| (640_000_000 * per_second + it * step).to_string()).collect();
        let text = format!("__time\n{}\n", series.join("\n"));
        assert_eq!(describe("a.csv", text)[0], column, "some look like dates by chance");
    }
}

#[test]
fn a_column_without_a_format_takes_no_other_number_for_milliseconds() {
    let all: Vec<_> = [1985, 2024].into_iter().flat_map(spellings).collect();
    for ((first, usual), (second, strays)) in all.iter().flat_map(|a| all.iter().map(move |b| (a, b))) {
        let cells: Vec<_> = usual.iter().cycle().take(1_100).chain(&strays[..1]).map(|it| &*it.0).collect();
        let is_plain = |name: &str, time| {
            ["iso", "ms"].contains(&name) || (["us", "ns"].contains(&name) && LIKELY_TIMES.contains(time))
        };
        let is_misread = !is_plain(first, &usual[0].1) || !is_plain(second, &strays[0].1);
        let is_refused = is_refused_for_numbers("a.csv", &format!("__time\n0\n{}\n", cells.join("\n")), "");
        assert_eq!(is_refused, is_misread, "{first} and {second}");
    }
}
