//! Which ways of writing a time a field's values fit.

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

/// Its times have as many digits as epoch seconds.
const HOURS: &str = "yyyyMMddHH";

pub enum TimeFormat {
    /// Whatever a column without a `format` reads from text, such as ISO 8601.
    Usual,
    Epoch(&'static str, TimeUnit),
    Pattern(String, Pattern),
}

pub static FORMATS: LazyLock<Vec<TimeFormat>> = LazyLock::new(|| {
    let epochs = [
        ("epoch_s", TimeUnit::Second),
        ("epoch_ms", TimeUnit::Milli),
        ("epoch_us", TimeUnit::Micro),
        ("epoch_ns", TimeUnit::Nano),
    ];
    let either_way = ["/", ".", "-"].into_iter().flat_map(|it| [format!("M{it}d{it}yyyy"), format!("d{it}M{it}yyyy")]);
    let dates = either_way.chain(["yyyy/M/d", "MMM d yyyy", "MMM d, yyyy", "d MMM yyyy"].map(String::from));
    let clocks = ["", " H:mm", " H:mm:ss", " h:mm a", " h:mm:ss a"];
    let spelled = dates.flat_map(|date| clocks.map(|clock| format!("{date}{clock}")));
    let patterns = ["yyyyMM", "yyyyMMdd", HOURS, "yyyyMMddHHmm", "yyyyMMddHHmmss", "yyyy-MM", "yyyy"];
    let patterns = patterns.map(String::from).into_iter().chain(spelled);
    let pattern = |text: String| {
        let pattern = Pattern::parse(&text).expect("these patterns are valid");
        TimeFormat::Pattern(text, pattern)
    };
    let epochs = epochs.map(|(name, unit)| TimeFormat::Epoch(name, unit));
    [TimeFormat::Usual].into_iter().chain(epochs).chain(patterns.map(pattern)).collect()
});

impl TimeFormat {
    /// A column's `format`.
    pub fn name(&self) -> Option<&str> {
        match self {
            Self::Usual => None,
            Self::Epoch(name, _) => Some(name),
            Self::Pattern(text, _) => Some(text),
        }
    }

    /// Whether it writes a time as a number or two, which might as well be an id or an amount.
    pub fn is_numeric(&self) -> bool {
        matches!(self, Self::Epoch(..))
            || self.name().is_some_and(|it| it == "yyyy-MM" || it.chars().all(|it| it.is_ascii_alphabetic()))
    }

    /// Whether it writes a date as one number, which a column without a `format` takes for milliseconds.
    pub fn is_compact_date(&self) -> bool {
        self.name().is_some_and(|it| it.starts_with("yyyyMM"))
    }

    pub fn read(&self, text: &str) -> Option<Millis> {
        match self {
            Self::Usual if convert::double(text).is_ok() => None,
            Self::Usual => {
                convert::time_of_text(text).ok().filter(|at| !may_be_a_code(text, PLAUSIBLE_TIMES.contains(at)))
            }
            Self::Epoch(_, unit) => unit.read(text).filter(|time| LIKELY_TIMES.contains(time)),
            Self::Pattern(format, _) if self.is_numeric() && text.len() != format.len() => None,
            // Otherwise epoch seconds of the years 2027 to 2033 would be taken for hours.
            Self::Pattern(format, pattern) if format == HOURS => {
                pattern.read(text, None).filter(|time| LIKELY_TIMES.contains(time))
            }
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
}

impl TimeFits {
    pub fn add(&mut self, text: &str) {
        let is_hopeless = |fits: u64| self.values - fits > fits + GIVE_UP_AFTER_MISSES;
        if !is_hopeless(self.best_fits) {
            for (i, format) in FORMATS.iter().enumerate() {
                // A mix of these would be misread, not rejected, so even a few of each must be found.
                let may_be_mixed =
                    matches!(format, TimeFormat::Usual | TimeFormat::Epoch(..)) || format.is_compact_date();
                if (may_be_mixed || !is_hopeless(self.fits.get(i).copied().unwrap_or(0)))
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
    }

    /// How many values the best format fits.
    pub fn best_fits(&self) -> u64 {
        self.best_fits
    }

    /// The format of some values that a column of this `format` would take for other times, since they are dates or their
    /// unit is larger than that of the other times. Without a format, a date that `is_text` is read rightly.
    pub fn misread_by(&self, format: Option<&TimeFormat>, is_text: bool) -> Option<&'static str> {
        let needs_no_format = |(it, fits): (&TimeFormat, &u64)| {
            *fits > 0 && matches!(it, TimeFormat::Usual | TimeFormat::Epoch(_, TimeUnit::Milli))
        };
        let unit = match format {
            None if FORMATS.iter().zip(&self.fits).any(needs_no_format) => TimeUnit::Milli,
            Some(TimeFormat::Usual) => TimeUnit::Milli,
            Some(TimeFormat::Epoch(_, unit)) => *unit,
            None | Some(TimeFormat::Pattern(..)) => return None,
        };
        let is_larger = |it: &TimeFormat| matches!(it, TimeFormat::Epoch(_, other) if *other < unit);
        let takes_dates = is_text && unit == TimeUnit::Milli;
        let is_date = |it: &TimeFormat| it.is_compact_date() && it.name() != Some(HOURS) && !takes_dates;
        FORMATS.iter().zip(&self.fits).find(|(it, fits)| **fits > 0 && (is_larger(it) || is_date(it)))?.0.name()
    }

    /// The format that fits the most values. There are two if the values do not tell the day from the month, or hours
    /// from epoch seconds.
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
        if best.first().is_some_and(|it| it.name() == Some("epoch_s")) {
            let are_hours = |(it, fits): &(&TimeFormat, &u64)| it.name() == Some(HOURS) && **fits > self.best_fits / 2;
            best.extend(FORMATS.iter().zip(&self.fits).find(are_hours).map(|(hours, _)| hours));
        }
        best
    }
}
