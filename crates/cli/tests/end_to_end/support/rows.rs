//! Awkward rows: nulls, empty strings, Unicode, extreme numbers, and times on the edges of chunks and of the calendar.

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use serde_json::{Value, json};

pub const SECOND: i64 = 1_000;
pub const MINUTE: i64 = 60 * SECOND;
pub const HOUR: i64 = 60 * MINUTE;
pub const DAY: i64 = 24 * HOUR;

/// 2025-01-01T00:00:00Z.
pub const NEW_YEAR: i64 = 1_735_689_600_000;
/// The epoch, the end of a leap day, a new year, and the start of summer time in New York.
const LANDMARKS: [i64; 4] = [0, 1_709_251_200_000, NEW_YEAR, 1_741_503_600_000];

pub const COLUMNS: [(&str, &str); 11] = [
    ("__time", "timestamp"),
    ("id", "long"),
    ("tenant", "string"),
    ("label", "string"),
    ("name", "string"),
    ("rare", "string"),
    ("small", "long"),
    ("big", "long"),
    ("price", "double"),
    ("wild", "double"),
    ("flag", "boolean"),
];

const TENANTS: [&str; 8] = ["acme", "acme", "acme", "acme", "bolt", "bolt", "Ängström", ""];
const LABELS: [&str; 20] = [
    "",
    " ",
    "a",
    "A",
    "a ",
    "ab",
    "a%b",
    "a_b",
    "o'clock",
    "say \"hi\"",
    "back\\slash",
    "two\nlines",
    "null",
    "0",
    "é",
    "e\u{301}",
    "ß",
    "日本語",
    "\u{ffff}",
    "🦀",
];
const BIGS: [i64; 10] =
    [i64::MIN, i64::MIN + 1, -(1 << 53) - 1, -1, 0, 1, 1 << 32, (1 << 53) + 1, i64::MAX - 1, i64::MAX];
const WILDS: [f64; 9] = [-1e300, -2.5, -0.0, 0.0, 1e-300, 0.1, 1.0, 9_007_199_254_740_992.0, 1e300];

pub fn now() -> i64 {
    chrono::Utc::now().timestamp_millis()
}

pub struct Dice {
    random: StdRng,
    /// For the literals in queries, so that one shape can be drawn again with others.
    literals: StdRng,
    rows: i64,
}

impl Dice {
    pub fn new() -> Self {
        let seed = std::env::var("SEED").map_or(1, |seed| seed.parse().unwrap());
        Self { random: StdRng::seed_from_u64(seed), literals: StdRng::seed_from_u64(!seed), rows: 0 }
    }

    /// Draws the same several times over, but for its literals.
    pub fn alike<T>(&mut self, count: usize, draw: impl Fn(&mut Self) -> T) -> Vec<T> {
        let seed = self.random.random();
        let again = |_| {
            self.random = StdRng::seed_from_u64(seed);
            draw(self)
        };
        (0..count).map(again).collect()
    }

    pub fn literal<T>(&mut self, draw: impl FnOnce(&mut Self) -> T) -> T {
        std::mem::swap(&mut self.random, &mut self.literals);
        let drawn = draw(self);
        std::mem::swap(&mut self.random, &mut self.literals);
        drawn
    }

    pub fn below(&mut self, bound: i64) -> i64 {
        self.random.random_range(0..bound)
    }

    pub fn one_in(&mut self, count: i64) -> bool {
        self.below(count) == 0
    }

    pub fn pick<T: Copy>(&mut self, from: &[T]) -> T {
        *from.choose(&mut self.random).unwrap()
    }

    /// Near a landmark, the present or tomorrow. Most are dense enough for summaries to pay.
    pub fn time(&mut self) -> i64 {
        let present = now() / MINUTE * MINUTE;
        let landmark = self.pick(&LANDMARKS);
        let near = self.pick(&[landmark, landmark, landmark, present, present, present / DAY * DAY + 2 * DAY]);
        let spread = self.pick(&[2 * MINUTE, 2 * MINUTE, 2 * MINUTE, 2 * MINUTE, 2 * HOUR, 2 * DAY, 40 * DAY]);
        let time = near + self.below(2 * spread) - spread;
        match self.pick(&[1, 1, 2 * SECOND, MINUTE, HOUR.min(spread), DAY.min(spread)]) {
            1 => time,
            edge => time - time.rem_euclid(edge) + self.pick(&[-1, 0, 0, 1]),
        }
    }

    /// Never null. Prices are whole quarters, so their sums are exact in any order.
    pub fn value(&mut self, column: &str) -> Value {
        match column {
            "id" => json!(self.below(self.rows + 1)),
            "tenant" => json!(self.pick(&TENANTS)),
            "label" | "rare" => json!(self.pick(&LABELS)),
            "name" => json!(format!("{}{}", self.pick(&["n", "ñ", "名"]), self.below(2_000))),
            "small" => json!(self.below(15) - 5),
            "big" if self.one_in(200) => json!(self.pick(&BIGS)),
            "big" => json!(self.below(1 << 41) - (1 << 40)),
            "price" => json!((self.below(4_000) - 1_000) as f64 / 4.0),
            "wild" => json!(self.pick(&WILDS)),
            "flag" => json!(self.one_in(3)),
            _ => unreachable!("there is no column {column}"),
        }
    }

    /// A value to compare with: the extreme ones are as likely as the rest.
    pub fn operand(&mut self, column: &str) -> Value {
        match column {
            "big" if self.one_in(2) => json!(self.pick(&BIGS)),
            "small" if self.one_in(6) => json!(self.pick(&[-100.0, 2.5, 3.0, 1e19])),
            "tenant" | "label" | "name" if self.one_in(8) => json!("b, which no row has"),
            _ => self.value(column),
        }
    }

    pub fn row(&mut self, time: i64) -> Value {
        self.rows += 1;
        let mut row = json!({"__time": time, "id": self.rows});
        for (column, _) in &COLUMNS[2..] {
            match self.below(if *column == "rare" { 2 } else { 24 }) {
                _ if *column == "rare" && self.one_in(100) => row[column] = self.value(column),
                0 => row[column] = Value::Null,
                1 => {}
                _ => row[column] = self.value(column),
            }
        }
        row
    }

    pub fn rows(&mut self, count: usize, mut time: impl FnMut(&mut Self) -> i64) -> Vec<Value> {
        let row = |_| {
            let time = time(self);
            self.row(time)
        };
        (0..count).map(row).collect()
    }

    pub fn rows_within(&mut self, count: usize, from: i64, to: i64) -> Vec<Value> {
        self.rows(count, |dice| from + dice.below(to - from))
    }

    /// As a live stream has them: most are of this moment.
    pub fn fresh_rows(&mut self, count: usize) -> Vec<Value> {
        self.rows(count, |dice| if dice.one_in(10) { dice.time() } else { now() })
    }
}
