//! Runs the files in `cases/`: a query, a line `----`, what it gives, and an empty line.
//!
//! A line `# zone NAME` sets the time zone for its query, `# druid` or `# postgres` the dialect, and `# names` shows the columns' names and types.
//! `UPDATE=1 cargo test --release --workspace --test sql cases` rewrites what is expected; read the difference as you would read code.

use crate::fixture::{Fixture, lines};
use baton_sql::{Dialect, Options, parse_zone};
use baton_types::ColumnType;
use datafusion::arrow::datatypes::Field;
use std::{collections::BTreeSet, fs, path::Path};

fn type_name(field: &Field) -> String {
    let kind = ColumnType::of_field(field);
    if kind == kind.stored() { field.data_type().to_string() } else { kind.to_string() }
}

async fn answer(file: &Path, case: &str, sql: &str, options: Options) -> String {
    let time_zone = case.lines().find_map(|line| parse_zone(line.strip_prefix("# zone ")?).unwrap());
    let fixture =
        if file.ends_with("nested.txt") || file.ends_with("types.txt") { Fixture::nested() } else { Fixture::sample() };
    let dialects = [("# druid", Dialect::DRUID), ("# postgres", Dialect::POSTGRES)];
    let dialect = dialects.iter().find(|it| case.lines().any(|line| line == it.0)).map_or(Dialect::BATON, |it| it.1);
    match fixture.run(sql, &[], Options { time_zone, dialect, ..options }).await {
        Ok(rows) => {
            let names: Vec<_> =
                rows.schema.fields().iter().map(|it| format!("{}: {}", it.name(), type_name(it))).collect();
            let names = case.lines().any(|line| line == "# names").then(|| names.join(" | "));
            names.into_iter().chain(lines(&rows)).map(|line| line + "\n").collect()
        }
        Err(error) => {
            let kind = format!("{error:?}");
            format!("{}: {}\n", kind.split('(').next().unwrap(), error.to_string().lines().next().unwrap())
        }
    }
}

#[tokio::test]
async fn give_what_their_files_say() {
    let mut failures = Vec::new();
    let uncached = Options { plan_cache: false, ..Options::default() };
    for file in fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/sql/cases")).unwrap() {
        let (path, mut updated) = (file.unwrap().path(), Vec::new());
        for case in fs::read_to_string(&path).unwrap().trim_end().split("\n\n") {
            let question = case.split("\n----").next().unwrap();
            let sql = question.lines().filter(|line| !line.starts_with('#')).collect::<Vec<_>>().join("\n");
            let given = answer(&path, question, &sql, uncached).await;
            let mut expect = |other: &str, source: &str| {
                failures.extend((other != given).then(|| format!("{sql}\ngives\n{given}but {source}\n{other}")));
            };
            expect(&answer(&path, question, &sql, Options::default()).await, "through the plan cache");
            if !sql.starts_with("EXPLAIN") {
                let plain = answer(&path, question, &sql, Options { join_rewrites: false, ..uncached }).await;
                expect(&plain, "with DataFusion's operators");
            }
            if sql.starts_with("SELECT")
                && sql.contains("FROM events")
                && !question.contains("# no system table")
                && !sql.contains("APPROX")
            {
                let plain = answer(&path, question, &sql.replace("FROM events", "FROM sys.plain"), uncached).await;
                let both_fail = [&plain, &given].iter().all(|it| it.starts_with("Invalid"));
                expect(if both_fail { &given } else { &plain }, "without pushdown");
            }
            updated.push(format!("{question}\n----\n{given}"));
            // `UPDATE` saves writing expected results by hand. The gain was not measured. It is off because the files
            // are then not checked. Set it after adding cases, and review what it wrote. No journal entry covers it.
            if std::env::var_os("UPDATE").is_none() {
                expect(&format!("{case}\n")[question.len() + "\n----\n".len()..], "its file says");
            }
        }
        if std::env::var_os("UPDATE").is_some() {
            fs::write(&path, updated.join("\n")).unwrap();
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

/// A server plans a statement again, and must arrive at its broker's plan.
#[tokio::test]
async fn a_sort_by_columns_that_are_not_selected_has_one_plan() {
    let options = Options { plan_cache: false, ..Options::default() };
    let rows = "(SELECT * FROM events LIMIT 99)";
    let mut varying = Vec::new();
    for query in [
        format!("SELECT domain FROM {rows} ORDER BY cost + big + price LIMIT 5"),
        format!("SELECT won, (SELECT domain FROM {rows} ORDER BY cost + big + price LIMIT 1) FROM events"),
        format!("SELECT domain, RANK() OVER (ORDER BY won) FROM {rows} ORDER BY cost + big + price"),
        format!("SELECT domain FROM {rows} GROUP BY domain ORDER BY SUM(cost) + MAX(big) + MIN(price)"),
        format!("SELECT DISTINCT cost AS a, big AS b, price AS c FROM {rows} ORDER BY cost + big + price"),
        format!("SELECT DISTINCT ON (won) domain FROM {rows} ORDER BY won, cost + big + price"),
        "SELECT a.domain FROM events a JOIN events b ON a.cost = b.cost ORDER BY a.price + b.price + b.big".into(),
    ] {
        let mut plans = BTreeSet::new();
        for _ in 0..20 {
            plans.insert(lines(&Fixture::sample().run(&format!("EXPLAIN {query}"), &[], options).await.expect(&query)));
        }
        varying.extend((plans.len() > 1).then_some(query));
    }
    assert!(varying.is_empty(), "{varying:#?}");
}
