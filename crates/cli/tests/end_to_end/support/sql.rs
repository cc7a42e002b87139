//! Random queries over the table `t`, in SQL that SQLite takes too. A time is written `@millis@`.

use super::rows::{DAY, Dice, HOUR, MINUTE, now};
use serde_json::Value;

const STRINGS: [&str; 4] = ["tenant", "label", "name", "rare"];
const ORDERED: [&str; 9] = ["tenant", "label", "name", "rare", "small", "big", "price", "wild", "id"];
const OPERATORS: [&str; 7] = ["=", "=", "<>", "<", "<=", ">", ">="];
const UNITS: [&str; 8] = ["second", "minute", "hour", "day", "week", "month", "quarter", "year"];

/// What the table's summaries keep.
pub const SUMMARISED: [&str; 9] = [
    "COUNT(*)",
    "COUNT(label)",
    "SUM(small)",
    "SUM(price)",
    "AVG(price)",
    "MIN(big)",
    "MAX(big)",
    "MAX(wild)",
    "APPROX_COUNT_DISTINCT(name)",
];

fn written(value: Value) -> String {
    match value {
        Value::String(text) => format!("'{}'", text.replace('\'', "''")),
        other => other.to_string(),
    }
}

impl Dice {
    pub fn query(&mut self) -> String {
        let window = self.window();
        if self.one_in(3) {
            return self.panel().replace("{window}", &window);
        }
        let from = format!("FROM t WHERE {window} AND {}", self.filter(2));
        let (key, column, order, limit) =
            (self.key(), self.pick(&ORDERED), self.order(), self.literal(|dice| dice.below(30)));
        match self.below(16) {
            0 => format!("SELECT * {from} ORDER BY __time DESC, id LIMIT {limit}"),
            1 => format!("SELECT id, {key}, {column} AS c {from} ORDER BY c {order}, id LIMIT {limit} OFFSET 2"),
            2 => format!("SELECT DISTINCT {key} AS k {from} ORDER BY k {order}"),
            3 => format!("SELECT SUM(big) AS total, COUNT(big) AS n {from}"),
            4 => format!("SELECT tenant, SUM(big) AS total {from} GROUP BY 1 ORDER BY 1 {order}"),
            5 => format!(
                "SELECT COUNT(*), MAX(n), MIN(k) FROM (SELECT {column} AS k, COUNT(*) AS n {from} GROUP BY 1) s"
            ),
            6 => format!(
                "SELECT k, n, RANK() OVER (ORDER BY n DESC) AS place FROM (SELECT {key} AS k, COUNT(*) AS n {from} \
                 GROUP BY 1) s ORDER BY k {order} LIMIT 200"
            ),
            7 => format!(
                "SELECT a.k, a.n, b.n AS m FROM (SELECT label AS k, COUNT(*) AS n {from} GROUP BY 1) a LEFT JOIN \
                 (SELECT rare AS k, SUM(small) AS n FROM t WHERE {} GROUP BY 1) b ON a.k = b.k ORDER BY 1 {order}",
                self.filter(1)
            ),
            8 => format!("SELECT COUNT(*) {from} AND name IN (SELECT name FROM t WHERE {})", self.filter(1)),
            _ => {
                let keys: Vec<_> = (0..self.below(4)).map(|_| self.key()).collect();
                let aggregates: Vec<_> = (0..1 + self.below(4)).map(|_| self.aggregate()).collect();
                self.grouping(keys, aggregates, &from)
            }
        }
    }

    /// A query that a summary can answer, with `{window}` left open.
    pub fn panel(&mut self) -> String {
        let mut from = "FROM t WHERE {window}".to_owned();
        let test = |dice: &mut Self| {
            let column = dice.pick(&["tenant", "tenant", "flag"]);
            dice.test(column)
        };
        if !self.one_in(3) {
            from += &format!(" AND {}", test(self));
        }
        let bucket = self.bucket();
        let keys = [&bucket, "tenant", "flag"].into_iter().filter(|_| self.one_in(3)).map(str::to_owned).collect();
        let aggregate = |_| match (self.pick(&SUMMARISED), self.one_in(4)) {
            (aggregate, true) => format!("{aggregate} FILTER (WHERE {})", test(self)),
            (aggregate, false) => aggregate.to_owned(),
        };
        let aggregates = (0..3).map(aggregate).collect();
        self.grouping(keys, aggregates, &from)
    }

    /// Its order is total. The columns of approximate aggregates are named `approx…`.
    fn grouping(&mut self, mut keys: Vec<String>, aggregates: Vec<String>, from: &str) -> String {
        keys.sort();
        keys.dedup();
        let is_exact = |aggregate: &String| !aggregate.starts_with("APPROX");
        let name = |(i, it): (usize, &String)| format!("{it} AS {}{i}", if is_exact(it) { "c" } else { "approx" });
        let list: Vec<_> = keys.iter().chain(&aggregates).enumerate().map(name).collect();
        let mut sql = format!("SELECT {} {from}", list.join(", "));
        if keys.is_empty() {
            return sql;
        }
        let positions: Vec<_> = (1..=keys.len()).map(|position| position.to_string()).collect();
        sql += &format!(" GROUP BY {}", positions.join(", "));
        if self.one_in(6) {
            sql += self.pick(&[" HAVING COUNT(*) > 2", " HAVING SUM(small) < 5", " HAVING MAX(wild) IS NOT NULL"]);
        }
        let ranking = (is_exact(&aggregates[0]) && self.one_in(2)).then(|| (keys.len() + 1).to_string());
        let orders: Vec<_> = ranking.iter().chain(&positions).map(|it| format!("{it} {}", self.order())).collect();
        sql += &format!(" ORDER BY {}", orders.join(", "));
        sql + self.pick(&[" LIMIT 2000", " LIMIT 2000", " LIMIT 1", " LIMIT 10", " LIMIT 5 OFFSET 3"])
    }

    fn order(&mut self) -> &'static str {
        self.pick(&["ASC NULLS FIRST", "ASC NULLS LAST", "DESC NULLS FIRST", "DESC NULLS LAST"])
    }

    fn window(&mut self) -> String {
        let (one, other) = (self.literal(Self::time), self.literal(Self::time));
        let (from, to) = (one.min(other), one.max(other));
        let unit = self.pick(&[MINUTE, HOUR, DAY]);
        match self.below(10) {
            0 | 1 => "TRUE".to_owned(),
            2 => format!("__time > @{from}@"),
            3 => format!("__time <= @{to}@"),
            4 => format!("__time BETWEEN @{from}@ AND @{to}@"),
            5 => format!("(__time < @{from}@ OR __time >= @{to}@)"),
            6 => format!("__time >= @{}@ AND __time < @{}@", now() - unit, now()),
            7 => format!("__time >= @{}@ AND __time < @{}@", from / unit * unit, to / unit * unit + unit),
            _ => format!("__time >= @{from}@ AND __time < @{to}@"),
        }
    }

    pub fn filter(&mut self, depth: u32) -> String {
        let (operator, not) = (self.pick(&OPERATORS), self.pick(&["", "NOT "]));
        match self.below(if depth == 0 { 10 } else { 16 }) {
            0 => {
                let pattern = self.pick(&["a%", "%b", "%", "_", "a_b", "%本%", "n1%", "_1_", "", "A%", "%\n%", "__"]);
                format!("{} {not}LIKE '{pattern}'", self.pick(&STRINGS))
            }
            1 => {
                let number =
                    self.pick(&["small * 3 - 1", "small % 4", "small / 2", "-small", "price / 8", "LENGTH(label)"]);
                format!("{number} {operator} {}", self.literal(|dice| dice.below(7) - 2))
            }
            2 => {
                let (left, right) = self.pick(&[("small", "price"), ("tenant", "label"), ("big", "id")]);
                format!("{left} {operator} {right}")
            }
            3 if self.one_in(2) => format!("__time {operator} @{}@", self.literal(Self::time)),
            3 => format!("{} {operator} @{}@", self.bucket(), self.literal(Self::time) / HOUR * HOUR),
            4 => self.test("flag"),
            5..10 => {
                let column = self.pick(&ORDERED);
                self.test(column)
            }
            10 | 11 => format!("({} AND {})", self.filter(depth - 1), self.filter(depth - 1)),
            12 | 13 => format!("({} OR {})", self.filter(depth - 1), self.filter(depth - 1)),
            14 => format!("(NOT ({}))", self.filter(depth - 1)),
            _ => format!("(({}) IS {not}{})", self.filter(depth - 1), self.pick(&["TRUE", "FALSE", "NULL"])),
        }
    }

    fn test(&mut self, column: &str) -> String {
        let [a, b, c] = [(); 3].map(|()| written(self.literal(|dice| dice.operand(column))));
        let not = self.pick(&["", "", "NOT "]);
        match self.below(10) {
            0 => format!("{column} IS {not}NULL"),
            1 => format!("({column} IS {not}DISTINCT FROM {a})"),
            2..6 if column == "flag" => format!("({not}flag)"),
            _ if column == "flag" => format!("flag = {a}"),
            // A list that mixes whole numbers and fractions is compared as doubles, which is exact for these columns.
            2 | 3 => format!("{column} {not}IN ({a}, {b}, {})", if self.one_in(5) { "NULL" } else { &c }),
            4 => format!("{column} {not}BETWEEN {a} AND {b}"),
            _ => format!("{column} {} {a}", self.pick(&OPERATORS)),
        }
    }

    fn bucket(&mut self) -> String {
        if self.one_in(3) {
            let zone = self.pick(&["America/New_York", "Asia/Kolkata", "Pacific/Chatham"]);
            return format!("TIME_FLOOR(__time, '{}', NULL, '{zone}')", self.pick(&["P1D", "P1W", "P1M", "P1Y"]));
        }
        format!("DATE_TRUNC('{}', __time)", self.pick(&UNITS))
    }

    fn key(&mut self) -> String {
        match self.below(10) {
            0 | 1 => self.bucket(),
            2 => format!("CASE WHEN {} THEN label WHEN {} THEN 'other' END", self.filter(0), self.filter(0)),
            3 => self.pick(&["small % 3", "small + 1", "COALESCE(rare, label, '?')", "SUBSTR(name, 1, 2)"]).to_owned(),
            4 => self.pick(&["tenant || label", "LENGTH(label)", "price > 100", "NULLIF(small, 0)", "flag"]).to_owned(),
            _ => self.pick(&ORDERED).to_owned(),
        }
    }

    fn aggregate(&mut self) -> String {
        let column = self.pick(&ORDERED);
        let number = self.pick(&["small", "price", "id", "small * price", "small + id", "CAST(small AS DOUBLE)"]);
        let aggregate = match self.below(12) {
            0 | 1 => "COUNT(*)".to_owned(),
            2 => format!("COUNT({column})"),
            3 => format!("COUNT(DISTINCT {column})"),
            4 | 5 => format!("{}({column})", self.pick(&["MIN", "MAX"])),
            6 => format!("{}(__time)", self.pick(&["MIN", "MAX"])),
            7 => format!("AVG({number})"),
            8 => format!("SUM(CASE WHEN {} THEN {number} ELSE 0 END)", self.filter(0)),
            9 => format!("APPROX_COUNT_DISTINCT({column})"),
            _ => format!("SUM({number})"),
        };
        if self.one_in(4) { format!("{aggregate} FILTER (WHERE {})", self.filter(1)) } else { aggregate }
    }
}
