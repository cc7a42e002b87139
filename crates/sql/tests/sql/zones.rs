//! Which rules of time zones a query goes by. Vancouver's clocks stay at -07:00 from 2026 on, which the rules of 2025b lack.

use crate::fixture::{Fixture, lines};
use baton_sql::Options;
use baton_types::{Format, Zone};
use std::sync::Arc;

const SPEC: &str = r#"{"name": "events", "columns": [{"name": "__time", "type": "timestamp"},
    {"name": "t", "type": "timestamp"}, {"name": "d", "type": "date"}, {"name": "z", "type": "string"},
    {"name": "s", "type": "string"}]}"#;

fn fixture() -> Arc<Fixture> {
    let event = r#"{"__time": "2027-01-05T07:30:00Z", "t": "2027-01-05T07:30:00Z", "d": "2027-01-05",
        "z": "America/Vancouver", "s": "2027-01-05 00:30:00 America/Vancouver"}"#;
    Fixture::of_table(SPEC, &[event.replace('\n', "")])
}

#[tokio::test]
async fn the_clusters_format_decides_the_rules_and_no_scan_is_the_same_under_both() {
    // Each holds only by the new rules. The query is in Vancouver's zone unless it names one.
    let conditions = [
        "TIME_FORMAT(t, 'dd HH:mm', 'America/Vancouver') = '05 00:30'",
        "TIME_FORMAT(__time, 'z', 'America/Vancouver') = 'MST'",
        "TIME_EXTRACT(t, 'HOUR', z) = 0",
        "TIME_FLOOR(__time, 'P1D', NULL, 'America/Vancouver') = TIMESTAMP '2027-01-05 07:00Z'",
        "TIME_CEIL(t, 'P1D', NULL, z) = TIMESTAMP '2027-01-06 07:00Z'",
        "DATE_TRUNC('day', t, z) = TIMESTAMP '2027-01-05 07:00Z'",
        "TIME_SHIFT(t, 'P6M', 1, 'America/Vancouver') = TIMESTAMP '2027-07-05 07:30Z'",
        "TIME_PARSE(s, 'yyyy-MM-dd HH:mm:ss ZZZ') = t",
        "t AT TIME ZONE 'America/Vancouver' = '2027-01-05 00:30'",
        "t = (TIMESTAMP '2027-01-05 00:30' AT TIME ZONE z)",
        "TO_CHAR(t, 'DD HH24 TZ') = '05 00 MST'",
        "EXTRACT(DAY FROM __time) = 5",
        "t = TIMESTAMP '2027-01-05 00:30:00'",
        "CAST(t AS VARCHAR) = '2027-01-05 00:30:00'",
        "CAST(t AS DATE) = DATE '2027-01-05'",
    ];
    for condition in conditions {
        let names_zone = ["Vancouver", "z)", "ZZZ"].iter().any(|it| condition.contains(it));
        let time_zone = Zone::named("America/Vancouver").filter(|_| !names_zone);
        let (fixture, mut scans) = (fixture(), Vec::new());
        for (format, expected) in [(Format::V0_3_1, "0"), (Format::V0_4, "1")] {
            *fixture.format.lock() = format;
            for form in ["FROM sys.plain WHERE @", "FROM events WHERE @", "FILTER (WHERE @) FROM events"] {
                let sql = format!("SELECT COUNT(*) {}", form.replace('@', condition));
                let rows = fixture.run(&sql, &[], Options { time_zone, ..Options::default() }).await.unwrap();
                assert_eq!(lines(&rows), [expected], "{sql} in format {format}");
            }
            scans.push(fixture.scans.lock().pop().unwrap().scan);
        }

        assert!(scans[0] != scans[1] && Format::V0_3_1.check(&scans[0]).is_ok(), "{condition}");
    }
}

#[tokio::test]
async fn a_zone_that_has_not_changed_keeps_its_scans() {
    let sql = "SELECT TIME_FORMAT(t, 'HH', 'Europe/Berlin'), TIME_EXTRACT(__time, 'DOW', 'America/New_York'), COUNT(*)
        FROM events GROUP BY 1, 2";
    let fixture = fixture();
    for format in [Format::V0_3_1, Format::V0_4] {
        *fixture.format.lock() = format;
        fixture.run(sql, &[], Options::default()).await.unwrap();
    }
    let scans = fixture.scans.lock();
    assert_eq!(scans[0].scan, scans[1].scan);
}

/// Arrow and DataFusion have rules of their own, which are out of date. They would apply them to a type with a zone, in their
/// functions of times, and when they cast a text that ends in a zone's name. Our own casts refuse such a text.
#[tokio::test]
async fn no_library_gets_to_apply_a_zone() {
    let uses = [
        "CAST(@ AS TIMESTAMP)",
        "CAST(@ AS TIMESTAMPTZ)",
        "CAST(@ AS TIMESTAMP(6) WITH TIME ZONE)",
        "TRY_CAST(@ AS TIMESTAMP)",
        "CAST(@ AS DATE)",
        "TO_TIMESTAMP(@)",
        "t = @",
        "d < @",
        "t IN (@, d)",
        "t BETWEEN @ AND t",
        "t IS DISTINCT FROM @",
        "t IN (SELECT @ FROM events)",
        "t = (SELECT MAX(@) FROM events)",
        "CASE t WHEN @ THEN 1 ELSE 0 END",
        "CASE WHEN z = '' THEN t ELSE @ END",
        "COALESCE(NULLIF(t, t), @)",
        "GREATEST(t, @)",
        "NULLIF(t, @)",
        "LAG(t, 1, @) OVER (ORDER BY t)",
        "LEAD(d, 1, @) OVER (ORDER BY t)",
        "(ARRAY[t, @])[2]",
        "(SELECT MIN(x) FROM (SELECT t AS x FROM events WHERE z = '' UNION ALL SELECT @ FROM events))",
        "(SELECT MAX(x) FROM (VALUES (CAST(NULL AS TIMESTAMP)), (@)) AS v(x))",
        "(SELECT COUNT(*) FROM events JOIN (SELECT @ AS t FROM events) AS b USING (t))",
        "t - @",
        "@ + INTERVAL '1' DAY",
        "DATE_TRUNC('hour', @)",
        "EXTRACT(HOUR FROM @)",
        "JSON_VALUE(@, '$' RETURNING TIMESTAMP)",
        "@ AT TIME ZONE 'UTC'",
        "CAST(@ AS TIMESTAMP) AT TIME ZONE 'UTC'",
        "t AT TIME ZONE 'UTC' = @",
        "FROM_UNIXTIME(1799134200, 'America/Vancouver')",
    ];
    let (fixture, mut applied) = (fixture(), Vec::new());
    for text in ["s", "'2027-01-05 00:30:00 America/Vancouver'"] {
        for (value, table) in uses.iter().flat_map(|it| [(it, "events"), (it, "sys.plain")]) {
            let sql = format!("SELECT {} FROM {table}", value.replace('@', text));
            if let Ok(rows) = fixture.run(&sql, &[], Options::default()).await {
                let line = lines(&rows).remove(0);
                let is_unread = line.eq_ignore_ascii_case("null") || line.contains("Vancouver");
                applied.extend((!is_unread).then(|| format!("{sql} gives {line}")));
            }
        }
    }
    assert!(applied.is_empty(), "{}", applied.join("\n"));
}
