//! Chooses the reading that a record without a value goes by. This module only decides.

use super::{Doubt, UnclearKey};
use baton_types::{KeyFindings, KeyFormat, KeyReading, KeyReadings, dedupe::EventId};

/// What one reading makes of a Kafka key.
#[derive(Clone, Copy, Default)]
pub struct ReadKey {
    pub is_parsed: bool,
    /// It is read as text, and looks as a person would type it: neither binary, nor quoted or in brackets.
    pub is_plain: bool,
    /// One value went to several columns. That suits `COALESCE(a, b)`, and not `a || b`.
    pub is_spread: bool,
    /// The hash of the table's key that it gives, if any.
    pub key: Option<EventId>,
}

/// What a table's definition says of its Kafka keys.
#[derive(Clone, Copy)]
pub struct Declared {
    pub format: Option<KeyFormat>,
    /// The owner vouches for that format, whatever some records show.
    pub is_trusted: bool,
}

impl Declared {
    pub fn allows(self, reading: KeyReading) -> bool {
        self.format.is_none_or(|format| format == reading.format)
    }

    /// The readings that the next Kafka key is expected in.
    pub fn expected(self, findings: Option<KeyFindings>) -> KeyReadings {
        let shown = findings.map(|findings| match findings.fit_all {
            Some(all) if all.is_empty() => findings.fit_some,
            Some(all) => all,
            // Only deletions have Kafka keys here. Those are plain text, or in the source's format.
            None => KeyReading::all().filter(|it| it.format != KeyFormat::Integer).collect(),
        });
        shown.unwrap_or_default().filter(|it| self.allows(it))
    }

    /// As [`Self::choose`], in a partition where no record with a value has had a Kafka key. The deletion waits unless it would
    /// remove the same row in the topic's other partitions.
    pub fn choose_in_topic(
        self,
        findings: Option<KeyFindings>,
        of_topic: KeyFindings,
        read: impl Fn(KeyReading) -> ReadKey,
    ) -> Result<Option<KeyReading>, UnclearKey> {
        if of_topic.fit_all.is_none() {
            return self.choose(findings, &read);
        }
        let unclear =
            |doubt, advised: Option<KeyFormat>| Err(UnclearKey { doubt, readable: advised.into_iter().collect() });
        match (self.choose(Some(of_topic), &read)?, self.choose(findings, &read)?) {
            (Some(theirs), Some(ours)) if read(theirs).key != read(ours).key => {
                unclear(Doubt::NothingShown, Some(theirs.format))
            }
            (None, Some(ours)) if of_topic.disproved.contains(ours) => unclear(Doubt::OtherKeys, None),
            (_, ours) => Ok(ours),
        }
    }

    /// `None` if the Kafka key gives no key in any reading that it could be meant in.
    pub fn choose(
        self,
        findings: Option<KeyFindings>,
        read: impl Fn(KeyReading) -> ReadKey,
    ) -> Result<Option<KeyReading>, UnclearKey> {
        let KeyFindings { fit_all, disproved, .. } = findings.unwrap_or_default();
        let readable: KeyReadings = KeyReading::all().filter(|it| read(*it).key.is_some()).collect();
        let sound = readable.filter(|it| !disproved.contains(it));
        let unclear = |doubt| {
            let is_advised =
                |it: &KeyReading| fit_all.is_none() || findings.is_some_and(|all| all.fit_some.contains(*it));
            Err(UnclearKey { doubt, readable: sound.iter().filter(is_advised).map(|it| it.format).collect() })
        };
        // Of the two readings in one format, that which applies the key's formulas stays, unless something speaks against it.
        let one_per_format = |some: KeyReadings| {
            some.filter(|it| {
                let [of_inputs, of_results] = [false, true].map(|has_results| KeyReading { has_results, ..it });
                match fit_all {
                    _ if !some.contains(of_inputs) || !some.contains(of_results) => true,
                    Some(_) => it.has_results == (disproved.contains(of_inputs) && !disproved.contains(of_results)),
                    None if read(of_inputs).is_spread => it.has_results || findings.is_none() && !self.is_trusted,
                    None => !it.has_results,
                }
            })
        };
        let agreed = |some: KeyReadings| {
            let mut all = one_per_format(some).iter();
            all.next().filter(|first| all.all(|it| read(it).key == read(*first).key))
        };
        // Nearly any bytes of the right length are a binary number, so those formats need evidence.
        let is_evident = |some: KeyReadings| {
            self.format.is_some()
                || some.iter().any(|it| !matches!(it.format, KeyFormat::Integer | KeyFormat::AvroFields))
        };
        let (expected, allowed) = (self.expected(findings), readable.filter(|it| self.allows(it)));
        let candidates = allowed.filter(|it| expected.is_empty() || expected.contains(it));
        if candidates.is_empty() {
            // Whoever deletes a row by hand may write its key otherwise than the producers do.
            let is_like_producers = expected.iter().any(|it| read(it).is_parsed);
            let typed = allowed.filter(|it| read(it).is_plain && !is_like_producers);
            // As text, their keys are other strings. If one format fits them all, that says nothing of a key which is not in it.
            let has_strays = fit_all.is_some_and(KeyReadings::is_empty);
            if has_strays && !typed.is_empty() && typed.iter().all(|it| disproved.contains(it)) {
                return unclear(Doubt::OtherKeys);
            }
            // A word of four or eight letters is not taken for a binary number.
            let is_word = !typed.is_empty() && readable.iter().all(|it| it.format != KeyFormat::Json);
            let others = allowed
                .filter(|it| typed.contains(it) || sound.contains(it) && !(is_word && it.format == KeyFormat::Integer));
            return Ok(agreed(others).filter(|_| is_evident(others)));
        }
        let fits_nothing = expected.is_empty() && fit_all.is_some() && self.format.is_none();
        let doubted = candidates.filter(|it| disproved.contains(it));
        // Only a reading that has fit some record can take the place of one that is disproved.
        let is_disproved = doubted == candidates || expected.is_empty() && !doubted.is_empty();
        if fits_nothing || !self.is_trusted && is_disproved {
            return unclear(Doubt::OtherKeys);
        }
        match agreed(candidates) {
            Some(reading) if findings.is_some() || is_evident(candidates) => Ok(Some(reading)),
            _ if findings.is_none() => unclear(Doubt::NothingShown),
            _ => unclear(Doubt::SeveralKeys),
        }
    }
}
