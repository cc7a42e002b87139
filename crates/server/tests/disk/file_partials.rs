//! The partials that a server keeps of whole files give what scanning them does.

use super::*;
use baton_scan::values_of;
use baton_wire::FileReuse;

const FILE_ROWS: i64 = 40_000;

fn column(name: &str, kind: ColumnType) -> Expr {
    Expr::Column(Column { name: name.into(), kind })
}

fn texts(numbers: &[i64]) -> Filter {
    Filter::In(column("text", ColumnType::String), numbers.iter().map(|it| Value::String(it.to_string())).collect())
}

/// One row in eleven has no text.
async fn hold(rig: &Rig, salt: i64) -> SegmentPiece {
    let (spec, id) = (spec(), SystemEnv.new_file(Version(1), baton_types::Format::NEWEST));
    let mut rows = Rows::new(&spec);
    for row in 0..FILE_ROWS {
        let text = if row % 11 == 0 { "null".into() } else { format!(r#""{}""#, (row + salt) % 7) };
        let json = format!(r#"{{"__time": {row}, "v": {}, "text": {text}}}"#, value(row, salt) % 50);
        baton_decode::push_json(&mut rows, &spec, json.as_bytes(), Offset(0)).unwrap();
    }
    let segment = rows.write(&Split::default()).unwrap().remove(0);
    rig.deep.create(&id.path(), segment.bytes().clone()).await.unwrap();
    rig.call(Hold { turn: 5, epoch: Epoch(1), files: vec![segment.file_ref(id)] }).await.unwrap();
    piece(&segment.file_ref(id))
}

/// The scan's rows in some order, and how many were read for them.
async fn ask(rig: &Rig, scan: &Arc<Scan>, pieces: &[SegmentPiece], file_reuse: FileReuse) -> (Vec<Vec<Value>>, u64) {
    let reply = rig.call(RunScan { file_reuse, ..request(scan.clone(), pieces.to_vec()) }).await.unwrap();
    let Produced::Partial { encoded, .. } = reply.produced else { panic!("it was not partitioned") };
    let result = Partial::decode(scan, encoded).unwrap().finish(scan).unwrap();
    let columns: Vec<_> = result.columns().iter().zip(scan.kinds()).map(|(it, kind)| values_of(it, kind)).collect();
    let mut rows: Vec<Vec<_>> =
        (0..result.num_rows()).map(|row| columns.iter().map(|it| it[row].clone()).collect()).collect();
    rows.sort();
    (rows, reply.read.raw)
}

fn scan(filter: Filter, keys: Vec<Expr>) -> Arc<Scan> {
    let v = || column("v", ColumnType::Long);
    let functions = [Function::Rows, Function::Sum(v()), Function::Max(v()), Function::ApproxDistinct(v())];
    let aggregates = functions.map(|function| Aggregate { function, filter: Filter::TRUE }).into();
    Scan::new(filter, Output::Groups { keys, aggregates }).into()
}

#[tokio::test]
async fn viewers_with_different_lists_share_a_files_partial() {
    let rig = Rig::new();
    let pieces = [hold(&rig, 1).await, hold(&rig, 2).await];
    let (text, v) = (column("text", ColumnType::String), column("v", ColumnType::Long));
    let row_filters = [None, Some(texts(&[0, 1, 2, 3])), Some(texts(&[2, 3, 4, 5, 6]))];
    for (keys, row_filter) in [vec![], vec![text.clone()], vec![v.clone()], vec![v, text]]
        .into_iter()
        .flat_map(|keys| row_filters.clone().map(|row_filter| (keys.clone(), row_filter)))
    {
        for (nth, list) in [[1, 2], [3, 9], [0, 6], [8, 9], [2, 5]].into_iter().enumerate() {
            let filter = row_filter.clone().map_or(texts(&list), |it| Filter::restricted(it, texts(&list)));
            let scan = scan(filter, keys.clone());
            let (rows, read) = ask(&rig, &scan, &pieces, FileReuse::WithAnyList).await;
            assert_eq!(rows, ask(&rig, &scan, &pieces, FileReuse::Never).await.0, "{scan:?}");
            assert!(nth < 2 || read == 0, "{read} rows were read for {scan:?}");
        }
    }
}

#[tokio::test]
async fn only_whole_files_are_answered_from_partials_and_only_if_asked() {
    let rig = Rig::new();
    let (whole, scan) = (hold(&rig, 1).await, scan(Filter::TRUE, vec![column("v", ColumnType::Long)]));
    let read = async |piece: &SegmentPiece, reuse| ask(&rig, &scan, std::slice::from_ref(piece), reuse).await;
    let all = read(&whole, FileReuse::Never).await;
    for rows_read in [all.1, all.1, 0] {
        assert_eq!(read(&whole, FileReuse::OfSameScan).await, (all.0.clone(), rows_read));
    }
    assert_eq!(read(&whole, FileReuse::Never).await, all);
    let without = |values: &[i64]| {
        let hidden =
            HiddenRows { blank: Vec::new(), interval: Interval::ALL, below: None, filter: texts(values).into() };
        SegmentPiece { hidden: vec![hidden], ..whole.clone() }
    };
    for rest in [without(&[3]), without(&[4])] {
        let (expected, rows) = read(&rest, FileReuse::Never).await;
        assert_ne!(expected, all.0);
        for rows_read in [rows, rows, 0] {
            assert_eq!(read(&rest, FileReuse::OfSameScan).await, (expected.clone(), rows_read));
        }
    }
    for part in [
        SegmentPiece { intervals: Interval::new(0, FILE_ROWS - 1).into(), ..whole.clone() },
        without(&Vec::from_iter(3..30)),
        SegmentPiece { blocks: Some((0, 30)), ..whole.clone() },
    ] {
        let expected = read(&part, FileReuse::Never).await;
        assert_ne!(expected.0, all.0);
        for _ in 0..3 {
            assert_eq!(read(&part, FileReuse::OfSameScan).await, expected);
        }
    }
}
