//! A clustered file has the rows that went in, in blocks that a filter on any of its columns can skip.

use crate::model::{self, Row, for_seeds, time};
use baton_segment::{BLOCK, Segment, Split};
use baton_types::{Clustering, Level, TableSpec, Value};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

fn write(spec: &TableSpec, rows: &[Row], by: &[&str], time_level: Option<Level>) -> Segment {
    let clustering = Some(Clustering { by: by.iter().map(|name| name.to_string()).collect(), time_level });
    let [file] =
        model::gather(spec, rows).write(&Split { clustering, ..Split::default() }).unwrap().try_into().unwrap();
    file.verify().unwrap();
    file
}

#[test]
fn it_has_the_same_rows_with_their_times_rounded_down() {
    for_seeds(100, |random| {
        let spec = model::any_spec(random);
        let mut rows = model::generate(random, &spec);
        let count = random.random_range(1..=5);
        let by: Vec<_> = ["s", "t", "l", "d", "b"].sample(random, count).copied().collect();
        let level = *[None, Some(Level::Minute), Some(Level::Hour), Some(Level::Day)].choose(random).unwrap();
        let file = write(&spec, &rows, &by, level);
        assert!(file.bytes() == write(&spec, &rows, &by, level).bytes());
        if let Some(level) = level {
            rows.iter_mut().for_each(|row| row[0] = Value::Long(level.grain().floor(time(row))));
        }
        assert!(model::sorted(model::read(&spec, &file)) == model::sorted(rows));
    });
}

#[test]
fn a_filter_on_any_of_its_columns_skips_most_blocks() {
    const BLOCKS: usize = 512;
    let (spec, random) = (model::spec(&[]), &mut StdRng::seed_from_u64(1));
    // Value `n` has a share of about `1 / n`, and the busiest has a seventh of the rows.
    let mut skewed = || 128f64.powf(random.random()) as i64;
    let mut row = |time| {
        let [s, t] = [(); 2].map(|()| Value::String(skewed().to_string()));
        vec![Value::Long(time), s, t, Value::Long(skewed()), Value::Null, Value::Null]
    };
    let rows: Vec<Row> = (0..(BLOCKS * BLOCK) as i64).map(&mut row).collect();
    let file = write(&spec, &rows, &["s", "t", "l"], None);
    for name in ["s", "t", "l"] {
        let column = file.sections()[0].column(name).unwrap().unwrap();
        let asked = (0..rows.len()).step_by(1_001).map(|row| column.get(row).unwrap());
        let read = |key| {
            (0..BLOCKS).map(|it| column.block_bounds(it)).filter(|(min, max)| (*min..=*max).contains(&key)).count()
        };
        let mean = asked.clone().map(read).sum::<usize>() / asked.len();
        // Nine cuts for three columns would leave an eighth.
        assert!(mean < BLOCKS / 4, "a value of {name} is sought in {mean} blocks");
    }
}
