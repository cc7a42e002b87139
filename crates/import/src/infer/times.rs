//! Which ways of writing a time a field's values fit.

use super::time_numbers::{Look, TimeNumbers};
use baton_decode::needs_no_time_format;
use baton_types::{
    Millis,
    convert::{self, LIKELY_TIMES, PLAUSIBLE_TIMES, TimeUnit},
    time,
    time_text::Pattern,
};
use std::sync::LazyLock;

/// A format is no longer tried on a field once it has missed this many more of its values than it has fitted.
/// That makes a field of other values cheap, and yet a few bad values do not hide a field of times.
const GIVE_UP_AFTER_MISSES: u64 = 20;

pub enum TimeFormat {
    /// Whatever a column without a `format` reads from text, such as ISO 8601.
    Usual,
    Epoch(TimeUnit),
    Pattern(String, Pattern),
}

static FORMATS: LazyLock<Vec<TimeFormat>> = LazyLock::new(|| {
    let either_way = ["/", ".", "-"].into_iter().flat_map(|it| [format!("M{it}d{it}yyyy"), format!("d{it}M{it}yyyy")]);
    let dates = either_way.chain(["yyyy/M/d", "MMM d yyyy", "MMM d, yyyy", "d MMM yyyy"].map(String::from));
    let clocks = ["", " H:mm", " H:mm:ss", " h:mm a", " h:mm:ss a"];
    let spelled = dates.flat_map(|date| clocks.map(|clock| format!("{date}{clock}")));
    let patterns = ["yyyyMM", "yyyyMMdd", "yyyyMMddHHmm", "yyyyMMddHHmmss", "yyyy-MM", "yyyy"];
    let patterns = patterns.map(String::from).into_iter().chain(spelled);
    let pattern = |text: String| {
        let pattern = Pattern::parse(&text).expect("these patterns are valid");
        TimeFormat::Pattern(text, pattern)
    };
    [TimeFormat::Usual].into_iter().chain(TimeUnit::ALL.map(TimeFormat::Epoch)).chain(patterns.map(pattern)).collect()
});

impl TimeFormat {
    /// A column's `format`.
    pub fn name(&self) -> Option<&str> {
        match self {
            Self::Usual => None,
            Self::Epoch(unit) => Some(unit.format()),
            Self::Pattern(text, _) => Some(text),
        }
    }

    /// Whether it writes a time as a number or two, which might as well be an id or an amount.
    pub fn is_numeric(&self) -> bool {
        matches!(self, Self::Epoch(..))
            || self.name().is_some_and(|it| it == "yyyy-MM" || it.chars().all(|it| it.is_ascii_alphabetic()))
    }

    pub fn read(&self, text: &str) -> Option<Millis> {
        match self {
            Self::Usual if convert::double(text).is_ok() => None,
            Self::Usual => {
                convert::time_of_text(text).ok().filter(|at| !may_be_a_code(text, PLAUSIBLE_TIMES.contains(at)))
            }
            Self::Epoch(unit) => unit.read(text).filter(|time| LIKELY_TIMES.contains(time)),
            Self::Pattern(format, _) if self.is_numeric() && text.len() != format.len() => None,
            Self::Pattern(_, pattern) => pattern.read(text, None).filter(|time| PLAUSIBLE_TIMES.contains(time)),
        }
    }
}

/// ISO 8601 also makes times of `2024-001`, `2024-W10`, `2024-01-05-03` and `4711-1-2`. Without a time of day, only a plain
/// date is taken for one.
fn may_be_a_code(text: &str, is_plausible: bool) -> bool {
    let lengths: Vec<_> = text.split(|it: char| !it.is_ascii_digit()).map(str::len).collect();
    let starts_with_year = lengths[0] == 4;
    let is_date = matches!(lengths[..], [4, 2, 2]) || (is_plausible && matches!(lengths[..], [4, 1 | 2, 1 | 2]));
    let has_two_dashes_or_slashes = text.matches(['-', '/']).count() == 2;
    starts_with_year && !text.contains([':', 'T']) && !(is_date && has_two_dashes_or_slashes)
}

#[derive(Clone, Default)]
pub struct TimeFits {
    /// For each of [`FORMATS`], how many values it has fitted. It is empty until one has.
    fits: Vec<u64>,
    values: u64,
    best_fits: u64,
    /// Some value has a time of day, so the field does not hold dates.
    pub has_clock: bool,
    /// Some value is a number that a load refuses for a column without a `format`.
    pub needs_format: bool,
    numbers: TimeNumbers,
}

impl TimeFits {
    pub fn add(&mut self, text: &str) {
        if let Some(number) = TimeUnit::Milli.read(text) {
            self.numbers.add(number);
            // Among early times, such as dates of birth, later records are likely to have some that need it.
            let is_usual = |time| needs_no_time_format(time) && (time >= LIKELY_TIMES.start || matches!(time, -1 | 0));
            self.needs_format = self.needs_format || !convert::time_of_number(text).is_ok_and(is_usual);
        }
        let is_hopeless = |fits: u64| self.values - fits > fits + GIVE_UP_AFTER_MISSES;
        if !is_hopeless(self.best_fits) {
            for (i, format) in FORMATS.iter().enumerate() {
                // These are cheap to try, and strays at the start must not hide them.
                let is_usual = matches!(format, TimeFormat::Usual | TimeFormat::Epoch(_));
                if (is_usual || !is_hopeless(self.fits.get(i).copied().unwrap_or(0)))
                    && let Some(time) = format.read(text)
                {
                    self.fits.resize(FORMATS.len(), 0);
                    self.fits[i] += 1;
                    self.best_fits = self.best_fits.max(self.fits[i]);
                    self.has_clock |= text.contains(':') || !time::is_date(time);
                }
            }
        }
        self.values += 1;
    }

    pub fn merge(&mut self, other: &Self) {
        self.fits.resize(self.fits.len().max(other.fits.len()), 0);
        self.fits.iter_mut().zip(&other.fits).for_each(|(sum, more)| *sum += more);
        self.values += other.values;
        self.best_fits = self.fits.iter().copied().max().unwrap_or(0);
        self.has_clock |= other.has_clock;
        self.needs_format |= other.needs_format;
        self.numbers.merge(&other.numbers);
    }

    /// Whether a best format would read this text too.
    pub fn would_fit(&self, text: &str) -> bool {
        self.best().iter().any(|format| format.read(text).is_some())
    }

    /// How many values the best format fits.
    pub fn best_fits(&self) -> u64 {
        self.best_fits
    }

    /// The format of some numbers that a column of this `format` might take for other times. Without a format, a day or a
    /// second that `is_text` is read rightly.
    pub fn misread_by(&self, format: Option<&str>, is_text: bool) -> Option<&'static str> {
        let is_read =
            |look: &Look| is_text && format.is_none() && matches!(look, Look::Date("yyyyMMdd" | "yyyyMMddHHmmss"));
        self.numbers.doubts_of_guess(format).find(|look| !is_read(look)).map(Look::format)
    }

    /// The format that fits the most values. There are two if the values do not tell the day from the month.
    pub fn best(&self) -> Vec<&'static TimeFormat> {
        let best = FORMATS.iter().zip(&self.fits).filter(|(_, fits)| **fits == self.best_fits);
        let mut best: Vec<_> = best.map(|(format, _)| format).collect();
        let starts = |format: &TimeFormat, ways: [&str; 3]| {
            format.name().is_some_and(|name| ways.iter().any(|way| name.starts_with(way)))
        };
        match best.iter().find(|it| starts(it, ["d/M", "d.M", "d-M"])) {
            Some(day_first) if starts(best[0], ["M/d", "M.d", "M-d"]) => best = vec![best[0], day_first],
            _ => best.truncate(1),
        }
        best
    }
}
