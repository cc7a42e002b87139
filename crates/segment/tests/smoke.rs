use baton_segment::*;
use baton_types::*;
#[test]
fn smoke() {
    let spec = TableSpec::from_json(r#"{"name":"t","sort_by":["s"],"columns":[{"name":"__time","type":"timestamp"},{"name":"s","type":"string"},{"name":"d","type":"double"}]}"#).unwrap();
    let mut rows = Rows::with_offsets(&spec);
    for i in 0..3000u64 {
        rows.push_json(format!(r#"{{"__time":{i},"s":"a{}","d":{}.5}}"#, i % 7, i).as_bytes(), Offset(i)).unwrap();
    }
    let file = &rows.write(&Split::default()).unwrap()[0];
    file.verify().unwrap();
    let mut again = Rows::with_offsets(&spec);
    again.push_section(file, 0, None).unwrap();
    assert_eq!(again.write(&Split::default()).unwrap()[0].bytes(), file.bytes());
    let d = file.sections()[0].column("d").unwrap().unwrap();
    assert_eq!(d.value(d.get(1).unwrap()), Value::Double(7.5));
    assert_eq!(file.describe(FileId::default()).unwrap().spans, Interval::new(0, 3000).into());
}
