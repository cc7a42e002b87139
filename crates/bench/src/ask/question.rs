//! One request, and the lines of the report in which it counts.

use super::query::{Class, Query, Test};
use crate::{
    client::Reply,
    generate::{Field, Mix},
    report::Line,
};
use parking_lot::Mutex;
use std::sync::Arc;

/// The advertisers up to this rank are reported apart.
const LARGEST: u32 = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Occasion {
    Refresh,
    /// The viewer has not shown this panel before.
    FirstOpening,
    AdHoc,
    Flood,
}

#[derive(Clone, Debug)]
pub struct Question {
    pub class: Class,
    pub occasion: Occasion,
    pub query: Query,
    /// The viewer who asks, if one does.
    pub person: Option<u64>,
    pub page: Option<Arc<Page>>,
}

/// Panels that were sent together: how many are still under way, and whether all the others were answered.
#[derive(Debug)]
pub struct Page(Mutex<(usize, bool)>);

impl Page {
    pub fn new(panels: usize) -> Self {
        Self((panels, true).into())
    }
}

impl Question {
    /// The rank of the advertiser who asks, if one does.
    pub fn tenant(&self) -> Option<u32> {
        match (self.class, &self.query.tests[..]) {
            (Class::Advertiser, [Test::Is(Field::Advertiser, rank), ..]) => Some(*rank),
            _ => None,
        }
    }

    /// The one line of its class.
    fn own_line(&self) -> Line {
        match (self.occasion, self.class) {
            (Occasion::Flood, _) => Line::Flood,
            (_, Class::Analyst) => Line::Analyst,
            (Occasion::AdHoc, _) => Line::AdHoc,
            (Occasion::FirstOpening, _) => Line::FirstOpening,
            (Occasion::Refresh, Class::Advertiser) => Line::Advertiser,
            (Occasion::Refresh, Class::Publisher) => Line::Publisher,
            (Occasion::Refresh, Class::Exchange) => Line::Exchange,
        }
    }

    /// Its own line, or a narrower one.
    pub fn narrowest_line(&self, mix: Mix, reply: Option<&Reply>) -> Line {
        let is_large = self.tenant().is_some_and(|rank| rank <= LARGEST);
        match (self.own_line(), reply) {
            (own, _) if mix == Mix::Simple => own,
            (Line::Advertiser, _) if is_large => Line::TenLargest,
            (Line::FirstOpening, _) if is_large => Line::TenLargestOpening,
            (Line::AdHoc, _) if is_large => Line::TenLargestAdHoc,
            (Line::Analyst, Some(reply)) if reply.is_exact => Line::Exact,
            (Line::Analyst, Some(_)) => Line::Estimate,
            (own, _) => own,
        }
    }

    pub fn lines(&self, mix: Mix, reply: Option<&Reply>) -> impl Iterator<Item = Line> + use<> {
        let (own, narrowest, is_refresh) =
            (self.own_line(), self.narrowest_line(mix, reply), self.occasion == Occasion::Refresh);
        let is_empty = reply.is_some_and(|reply| reply.is_empty);
        let others = [
            (own != Line::Flood, Line::All),
            (is_refresh, Line::Dashboards),
            (is_refresh && mix == Mix::Simple && matches!(self.query.tests[..], [Test::Is(_, 1)]), Line::LargestTenant),
            (is_refresh && mix == Mix::Production, if is_empty { Line::Empty } else { Line::NotEmpty }),
            (narrowest != own, narrowest),
        ];
        others.into_iter().filter_map(|(counts, line)| counts.then_some(line)).chain([own])
    }

    /// If it was the last of a page to end: the page's line, and whether every panel was answered.
    pub fn end_of_page(&self, is_answered: bool) -> Option<(Line, bool)> {
        let (left, is_whole) = &mut *self.page.as_ref()?.0.lock();
        (*left, *is_whole) = (*left - 1, *is_whole && is_answered);
        (*left == 0)
            .then_some((if self.occasion == Occasion::Refresh { Line::Page } else { Line::PageOpening }, *is_whole))
    }
}
