//! What a declared table stores of ordinary files, and which files are found in a folder.

use arrow_array::*;
use arrow_cast::display::array_value_to_string;
use baton_import::{
    infer::{Hints, Profile, propose},
    input::{self, Input, NullMarkers, Source},
    sample::Sample,
};
use baton_types::TableSpec;
use serde_json::{Value, json};
use std::{fs, path::Path, sync::Arc};

fn sample(name: &str, bytes: impl Into<Vec<u8>>) -> Sample {
    let input = Input::open(name.into(), Source::memory(bytes.into().into()), None).unwrap();
    Sample::of_file(input, false, NullMarkers::new(&[])).unwrap()
}

fn parquet(columns: Vec<(&str, ArrayRef)>) -> Vec<u8> {
    let times: ArrayRef = Arc::new(Int64Array::from(vec![0; columns[0].1.len()]));
    let batch = RecordBatch::try_from_iter(columns.into_iter().chain([("__time", times)])).unwrap();
    let mut writer = parquet::arrow::ArrowWriter::try_new(Vec::new(), batch.schema(), None).unwrap();
    writer.write(&batch).unwrap();
    writer.into_inner().unwrap()
}

fn with_x(values: impl Array + 'static) -> Sample {
    sample("a.parquet", parquet(vec![("x", Arc::new(values))]))
}

/// The values that a column, given as its name, type and format, stores of a file. Or else the first rejection.
fn stored(file: &Sample, column: &str) -> String {
    stored_unless_refused(file, column).unwrap()
}

fn stored_unless_refused(file: &Sample, column: &str) -> Result<String, String> {
    let column: Value = ["name", "type", "format"].into_iter().zip(column.split(' ')).collect();
    let table = json!({"name": "t", "columns": [{"name": "__time", "type": "timestamp"}, column]});
    let preview =
        file.preview(&TableSpec::from_json(&table.to_string()).unwrap()).map_err(|error| format!("{error:#}"))?;
    let values = (0..preview.rows.num_rows()).map(|row| array_value_to_string(preview.rows.column(1), row).unwrap());
    Ok(preview.tally.rejections.first().map_or_else(|| Vec::from_iter(values).join("|"), ToString::to_string))
}

/// The types that are inferred for the columns beside the time.
fn inferred(file: &Sample) -> String {
    let table = file.propose("t", &Hints::default()).unwrap().table;
    let types = table["columns"].as_array().unwrap()[1..].iter().map(|it| it["type"].as_str().unwrap());
    Vec::from_iter(types).join(" ")
}

#[test]
fn a_long_column_takes_times_only_in_its_own_unit() {
    for file in [
        with_x(TimestampMillisecondArray::from(vec![86_400_000])),
        with_x(TimestampMicrosecondArray::from(vec![86_400_000_000])),
        with_x(TimestampNanosecondArray::from(vec![86_400_000_000_999])),
    ] {
        assert!(stored(&file, "x long").contains("give it the format epoch_s"));
        assert_eq!(["x long epoch_s", "x long epoch_us"].map(|it| stored(&file, it)), ["86400", "86400000000"]);
    }
    let date = with_x(Date32Array::from(vec![2_932_896]));
    assert_eq!(["x long", "x long epoch_s"].map(|it| stored(&date, it)), ["2932896", "253402214400"]);
    assert!(stored(&date, "x long epoch_ns").contains("fits a long"));
    assert_eq!(stored(&with_x(Int64Array::from(vec![7])), "x long epoch_s"), "7");
}

#[test]
fn a_double_column_rounds_no_whole_number() {
    const ID: i64 = (1 << 60) + 1;
    for file in [
        with_x(Int64Array::from(vec![ID])),
        with_x(UInt64Array::from(vec![u64::MAX])),
        sample("a.csv", format!("__time,x\n0,-{ID}")),
        sample("a.json", format!(r#"{{"__time": 0, "x": "{ID}"}}"#)),
    ] {
        assert!(["x double", "x double[]"].iter().all(|it| stored(&file, it).contains("would round")));
    }
    let grouped = sample("a.csv", "__time;x\n0;9,007,199,254,740,993");
    assert!(stored(&grouped, "x double 1,234.5").contains("would round"));
    for of_a_double in ["1152921504606846976", "1152921504606847000", "1.152921504606846977e18"] {
        assert_eq!(stored(&sample("a.csv", format!("__time,x\n0,{of_a_double}")), "x double"), "1.152921504606847e18");
    }
}

#[test]
fn a_float_keeps_its_digits() {
    let file = with_x(Float32Array::from(vec![19.99]));
    assert_eq!(["x double", "x string", "x json"].map(|it| stored(&file, it)), ["19.99"; 3]);
}

#[test]
fn unsigned_ids_that_a_long_cannot_hold_become_strings() {
    let file = with_x(UInt64Array::from(vec![u64::MAX]));
    assert_eq!([inferred(&file), stored(&file, "x string")], ["string", "18446744073709551615"]);
    assert_eq!(inferred(&with_x(UInt64Array::from_iter_values((0..2_000).chain([1 << 63])))), "string");
    assert_eq!(inferred(&with_x(UInt64Array::from(vec![1 << 62]))), "long");
}

#[test]
fn ordinary_exports_are_read() {
    for (lines, column, expected) in [
        (",\n0,1\n  \n , \n,,,\n\"\",\"\"", "x long", "1"),
        ("0,inf\n0,-Inf\n0,+Infinity", "x double", "inf|-inf|inf"),
        ("0,1e999", "x double", "x: expected a number within the range of a double"),
        ("0,t\n0,f\n0,Yes", "x boolean", "true|false|true"),
        ("0,\"1,249.50\"\n0,1.250", "x double 1,234.5", "1249.5|1.25"),
        ("0,\"1.249,50\"\n0,1.250", "x double 1.234,5", "1249.5|1250.0"),
        ("0,19.99", "x double 1.234,5", "x: expected a number in the column's format"),
        ("0,\"19,99\"", "x long 1,234.5", "x: expected a number in the column's format"),
    ] {
        assert_eq!(stored(&sample("a.csv", format!(",\n__time,x\n{lines}\n")), column), expected, "{lines}");
    }
    assert_eq!(stored(&sample("a.json", r#"{"__time": 0, "x": 1.250}"#), "x double 1.234,5"), "1.25");
}

#[test]
fn amounts_that_stay_text_get_a_note() {
    for cells in ["$1,249.50|$3", "12%|3%", "12 kg|3 kg", "1.5|2|-", "1,999|250"] {
        let lines: String = cells.split('|').map(|cell| format!("0;{cell}\n")).collect();
        let notes = sample("a.csv", format!("__time;x\n{lines}")).propose("t", &Hints::default()).unwrap().notes;
        assert!(notes.concat().starts_with("x stays text"), "{cells}: {notes:?}");
    }
}

#[test]
fn amounts_that_stay_text_are_told_from_codes() {
    let is_doubted = |cells: &str| {
        let lines: String = cells.split('|').map(|cell| format!("0\t{cell}\n")).collect();
        sample("a.tsv", format!("__time\tx\n{lines}")).propose("t", &Hints::default()).unwrap().amounts_as_text == ["x"]
    };
    for cells in ["$1,249.50|$3", "12%|3%", "(1,249.50)|3", "3.25-|3", "1.5|2|-", "1,253|3", "1.250|980", "1.253|3"] {
        assert!(is_doubted(cells), "{cells}");
    }
    for cells in ["007|123", "1.2|1.2.3", "10.0.0.1", "555 123 456", "1|2|X", "{1,2}", "1,249.50|3", "1.25|3"] {
        assert!(!is_doubted(cells), "{cells}");
    }
}

#[test]
fn a_nan_as_spark_writes_it_leaves_a_column_of_doubles() {
    let file = sample("a.json", "{\"__time\": 0, \"x\": 9.5}\n{\"__time\": 0, \"x\": \"NaN\"}");
    assert_eq!([inferred(&file), stored(&file, "x double")], ["double", "9.5|NaN"]);
}

#[test]
fn a_header_may_spell_a_name_otherwise() {
    let numbers = |number| Arc::new(Int64Array::from(vec![number])) as ArrayRef;
    for file in [
        sample("a.csv", " __TIME , Order ID\n0,7"),
        sample("a.csv", "__time,order_id,ORDER_ID\n0,7,8"),
        sample("a.parquet", parquet(vec![("OrderId", numbers(7))])),
        sample("a.parquet", parquet(vec![("order_id", numbers(7)), ("Order_Id", numbers(8))])),
    ] {
        assert_eq!(stored(&file, "order_id long"), "7");
    }
    assert_eq!(stored(&sample("a.csv", "__time,e,E\n0,,8"), "e long"), "");
}

#[test]
fn files_that_spell_a_name_differently_give_one_column() {
    let mut all = Profile::default();
    for record in [r#"{"__time": 0, "Price": 1, "e": 1}"#, r#"{"__time": 0, "price": 2.5, "e": 1, "E": 1}"#] {
        let mut of_file = Profile::default();
        of_file.add_json(record.as_bytes()).unwrap();
        all.merge(&of_file);
    }
    let table = propose("t", &all, Value::Null, &Hints::default()).unwrap().table;
    let columns = [("Price", "double"), ("e", "long"), ("E", "long")];
    for (place, (field, kind)) in columns.into_iter().enumerate() {
        let column = &table["columns"][place + 1];
        assert_eq!([column.get("from").unwrap_or(&column["name"]), &column["type"]], [field, kind]);
    }
}

#[test]
fn one_file_that_spells_a_name_in_two_ways_gives_one_column() {
    let records = [
        r#""userId": 1, "at": {"By": 1}, "e": 1"#,
        r#""User ID": 2.5, "At": {"by": 2}, "E": "x""#,
        r#""e": 1, "E": 1"#,
    ];
    let file = sample("a.json", records.map(|fields| format!("{{\"__time\": 0, {fields}}}\n")).concat());
    assert_eq!([inferred(&file), stored(&file, "userId double")], ["double long long string", "1.0|2.5|"]);
}

#[test]
fn a_small_number_is_no_time() {
    for cell in ["1", "999", "-2", "45356", "1709625600"] {
        let said = stored(&sample("a.csv", format!("__time,x\n0,{cell}")), "x timestamp");
        assert!(said.contains("epoch_s"), "{cell}");
    }
}

#[test]
fn an_array_may_be_written_as_postgresql_does() {
    for (cell, column, expected) in [
        (r#"{a,"b, \"c\"",NULL,"NULL",""}"#, "x string[]", r#"["a","b, \"c\"",null,"NULL",""]"#),
        ("{007,t}", "x string[]", r#"["007","t"]"#),
        ("{1,-9007199254740993}", "x long[]", "[1,-9007199254740993]"),
        ("{t,f}", "x boolean[]", "[true,false]"),
        ("{}", "x double[]", "[]"),
        ("{}", "x json", "{}"),
        ("{a,b}", "x string", "{a,b}"),
    ] {
        assert_eq!(stored(&sample("a.tsv", format!("__time\tx\n0\t{cell}")), column), expected);
    }
    let of_cell = |cell| stored_unless_refused(&sample("a.tsv", format!("__time\tx\n0\t{cell}")), "x string[]");
    assert_eq!(of_cell(r#"{"a": 1}"#).unwrap(), "x: element 0 is not a string");
    for cell in ["{{1},{2}}", "{a,}", r#"{"a}"#] {
        assert!(of_cell(cell).unwrap_err().starts_with("line 2: x: expected JSON"), "{cell}");
    }
}

#[test]
fn hives_folders_give_fields() {
    let folders = "lake/year=2024/city=K%C3%B6ln%2FBonn+/none=__HIVE_DEFAULT_PARTITION__/no=9";
    for (name, bytes) in [
        ("x=1.csv", "__time,no\n0,1".into()),
        ("a.json", r#"{"__time": 0, "no": 1}"#.into()),
        ("b.json", r#"{"__time": 0, "No": 1}"#.into()),
        ("a.parquet", parquet(vec![("no", Arc::new(Int64Array::from(vec![1])))])),
    ] {
        let file = sample(&format!("{folders}/{name}"), bytes);
        assert_eq!(inferred(&file), "long long string string");
        let values = ["no long", "year long", "city string", "none string"].map(|it| stored(&file, it));
        assert_eq!(values, ["1", "2024", "Köln/Bonn+", ""], "{name}");
    }
}

async fn found(root: &Path, place: &str) -> String {
    let names = |found: input::Listing| Vec::from_iter(found.files.into_iter().map(|it| it.name)).join(" ");
    let text = input::find(&root.join(place), &baton_storage::ForeignBuckets::of_environment())
        .await
        .map_or_else(|error| format!("{error:#}"), names);
    text.replace(&format!("{}/", root.display()), "")
}

#[tokio::test]
async fn a_folder_gives_its_files_unless_a_log_says_which_count() {
    let root = tempfile::tempdir().unwrap();
    let files = "plain/d=2/a plain/d=1/b plain/_SUCCESS plain/_temporary/c plain/d=1/.b.crc plain/_e=1/a \
        delta/d=1/a delta/_delta_log/0.json ice/data/d=1/a ice/metadata/v1.metadata.json own/data/a own/metadata/a.json \
        sink/a sink/_spark_metadata/0";
    for path in files.split(' ').map(|file| root.path().join(file)) {
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, "x").unwrap();
    }
    assert_eq!(found(root.path(), "plain/").await, "plain/_e=1/a plain/d=1/b plain/d=2/a");
    assert_eq!(found(root.path(), "own/data").await, "own/data/a");
    assert!(found(root.path(), "ice").await.contains("it is not a table's metadata"));
    assert!(found(root.path(), "sink").await.contains("failed and repeated batches"));
    for (places, format) in [("delta delta/d=1 delta/d=1/a", "a Delta"), ("ice/data/ ice/data/d=1/a", "an Iceberg")] {
        for place in places.split(' ') {
            assert!(found(root.path(), place).await.contains(&format!("belongs to {format} table")), "{place}");
        }
    }
}

#[test]
fn parquets_logical_types_give_their_values_or_a_refusal() {
    use parquet::{data_type::*, file::writer::SerializedFileWriter, schema::parser::parse_message_type};
    let file = |declared: &str| {
        let schema = parse_message_type(&format!("message m {{ required int64 __time; {declared} }}")).unwrap();
        let mut writer = SerializedFileWriter::new(Vec::new(), schema.into(), Default::default()).unwrap();
        let mut group = writer.next_row_group().unwrap();
        let mut column = group.next_column().unwrap().unwrap();
        column.typed::<Int64Type>().write_batch(&[0], None, None).unwrap();
        column.close().unwrap();
        let (mut column, bytes) = (group.next_column().unwrap().unwrap(), vec![0xab; 16]);
        if declared.contains("binary") {
            column.typed::<ByteArrayType>().write_batch(&[bytes.into()], None, None).unwrap();
        } else {
            column.typed::<FixedLenByteArrayType>().write_batch(&[bytes.into()], None, None).unwrap();
        }
        column.close().unwrap();
        group.close().unwrap();
        sample("shop=1/a.parquet", writer.into_inner().unwrap())
    };
    let (uuid, text) = ("required fixed_len_byte_array(16) x (UUID);", "abababab-abab-abab-abab-abababababab");
    assert_eq!(stored(&file(uuid), "x string"), text);
    assert_eq!(stored(&file(uuid), "x string hex"), text.replace('-', ""));
    assert_eq!(stored(&file(&format!("required group s {{ {uuid} }}")), "s json"), json!({"x": text}).to_string());
    let bson = file("required binary x (BSON);");
    assert!(stored(&bson, "x string hex").starts_with("x: Parquet's VARIANT, BSON"));
    assert_eq!(stored(&bson, "shop long"), "1");
}
