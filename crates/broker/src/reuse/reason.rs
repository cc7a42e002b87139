//! Why a query for a window has read what it has.

/// From the dearest to the cheapest, so the least of a query's reasons is the one that counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Reason {
    /// This broker had no such window.
    Opening,
    /// A later query had been answered first, and no earlier state was left.
    Overtaken,
    /// A load, a replacement or a deletion has changed its rows.
    Revised,
    /// The events since its last query are in no remembered ticks.
    Forgotten,
    /// They are, but no holder could answer.
    NoHolder,
    /// The window has slid past its anchor.
    Anchor,
    /// A part was not kept: it was too large, or its groups were chosen anew.
    Dropped,
    /// The table has no live shards.
    NoShards,
    /// The time that its end has gained is not only in live shards.
    End,
    /// It has read a new margin.
    Margin,
    /// Its start has moved, and no margin had the rows there.
    Start,
    /// Several parts had new rows, and could not be read in one scan.
    Parts,
    /// One scan of live shards was enough.
    Live,
    /// Nothing was read.
    Cached,
}

impl Reason {
    pub fn count(self) {
        let label = match self {
            Self::Opening => "opening",
            Self::Overtaken => "overtaken",
            Self::Revised => "revised",
            Self::Forgotten => "forgotten",
            Self::NoHolder => "no_holder",
            Self::Anchor => "anchor",
            Self::Dropped => "dropped",
            Self::NoShards => "no_shards",
            Self::End => "end",
            Self::Margin => "margin",
            Self::Start => "start",
            Self::Parts => "parts",
            Self::Live => "live",
            Self::Cached => "cached",
        };
        metrics::counter!("baton_broker_windows_total", "reason" => label).increment(1);
    }
}
