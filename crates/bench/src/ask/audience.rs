//! Who asks what, and when. It has no clock and does no I/O: a seed decides it all.

use super::{
    panels::{ANALYST_OF_SAMPLES, PAGE_PANELS, PAGES, PANELS},
    query::{Class, Panel, Query, Test},
    question::{Occasion, Page, Question},
    reach,
};
use crate::{Shard, generate::Field, ledger::Ledger, portal::Issuer, share};
use anyhow::ensure;
use baton_types::{
    Interval, Millis, Span,
    time::{DAY, HOUR, MINUTE, SECOND},
};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use std::{ops::Range, sync::Arc, time::Duration};

const ANALYSTS_SHARE: f64 = 0.05;
const VIEWERS: u32 = 2_000;
/// A day counts as rolled up this long before it closes, so that it does not close under a query.
const ROLL_UP_MARGIN: Millis = MINUTE;
/// The rank of the advertiser that floods. It is large, so that its queries are costly.
const FLOODING_TENANT: u32 = 2;
const SPANS: [Millis; 5] = [HOUR, DAY, 7 * DAY, 30 * DAY, 365 * DAY];
const DASHBOARD_SPAN_WEIGHTS: [u32; 5] = [35, 25, 15, 15, 10];
const ANALYST_SPAN_WEIGHTS: [u32; 5] = [15, 20, 20, 20, 25];
const DASHBOARD_WEIGHTS: [(Class, u32); 3] = [(Class::Advertiser, 60), (Class::Publisher, 35), (Class::Exchange, 5)];

/// What defines the production mix, beside its panels and its events. The shares are of all requests but the analysts'.
pub mod production {
    use super::*;

    /// Tenants, and the exchange's own staff, who look at one publisher or at everything.
    pub const WEIGHTS: [(Class, u32); 3] = [(Class::Advertiser, 95), (Class::Publisher, 3), (Class::Exchange, 2)];
    pub const FIRST_OPENINGS: f64 = 0.1;
    pub const AD_HOC: f64 = 0.02;
    pub const ANALYSTS_PER_S: f64 = 75.0;
    pub const REFRESH: Span = Span(30 * SECOND);
}

#[derive(clap::Args, Clone, Debug)]
pub struct AudienceArgs {
    #[arg(long, value_delimiter = ',', default_value = "advertiser,publisher,exchange,analyst")]
    classes: Vec<Class>,
    /// How many dashboards are open. Each keeps its tenant and its span, and has five panels [default: 2000]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    viewers: Option<u32>,
    /// Analysts ask this many queries a second, on top of --qps [default: 75 in the production mix, else 5% of --qps]
    #[arg(long, value_name = "QPS")]
    analysts: Option<u32>,
    // This and the next two are explained at `tenants` in load.rs.
    /// Have each dashboard refresh all its panels this often, such as 30s, and have as many viewers as the rate then needs
    #[arg(long, conflicts_with_all = ["viewers", "together"])]
    refresh: Option<Span>,
    /// Ask advertisers' panels as an admin, with the tenant in the SQL, although the table was made with --row-filter
    #[arg(long)]
    no_row_filter: bool,
    /// One advertiser also sends this many new queries a second. Those may fail
    #[arg(long, value_name = "QPS", default_value_t = 0)]
    flood: u32,
    // This measures first openings under load: with a tenth of the viewers new each minute, in bursts, their p99 was
    // 262 ms at 1,100 queries/s. It is zero because the default load has steady viewers. Set it to measure viewers who
    // come and go. See journal/measurements/other-schemas.md.
    /// The share of viewers who are replaced each minute. A newcomer opens all panels at once
    #[arg(long, default_value_t = 0.0, value_parser = share)]
    turnover: f64,
    // With `on_the_minute`, this measures bursts of queries: at 1,100 queries/s, refreshes had a p99 of 130 and 189 ms
    // in the 10 s of a burst, and 8 to 13 otherwise. Both are off because the default load is a Poisson process. Turn
    // them on to measure such bursts. See journal/measurements/other-schemas.md and journal/density.md.
    /// A viewer refreshes all panels at once, rather than one at a time
    #[arg(long)]
    together: bool,
    // This switch is explained at `together` above.
    /// The share of viewers who also refresh exactly on the minute. Newcomers then arrive on the minute too
    #[arg(long, default_value_t = 0.0, value_parser = share)]
    on_the_minute: f64,
    // This measures windows that leave out the newest rows. Its effect was not measured. It is zero because the load's
    // windows end at the present second. Set it for dashboards that end earlier. No journal entry covers it.
    /// How far before the present a window ends
    #[arg(long, default_value = "0s")]
    behind: Span,
    // This times one length of window alone. Its effect was not measured on its own. It is off because the default load
    // mixes lengths. Set it to time queries over a year, or for a flood of small ones as in
    // journal/measurements/growth.md.
    /// Give every query this span, rather than a mix from an hour to a year
    #[arg(long)]
    span: Option<Span>,
    // This measures one tenant alone: at 640 million rows the largest took 3.52 ms of CPU time a query, where all
    // dashboards took 2.53. It is off because the default load mixes tenants. Set it to see the worst case. See
    // journal/measurements/growth.md.
    /// Give every advertiser's and publisher's dashboard the tenant of this rank; 1 is the largest
    #[arg(long, value_name = "RANK")]
    tenant: Option<u32>,
    /// Give each process that asks its own, unless it has a --shard
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

struct Viewer {
    class: Class,
    tenant: Option<Test>,
    span: Millis,
    panels: Vec<&'static Panel>,
    opened: [bool; PAGE_PANELS],
    token: Option<Arc<str>>,
    /// Decides the viewer's lists of values, and in the production mix the broker.
    person: u64,
    /// When in its second a regular refresh is due.
    phase: Duration,
}

pub struct Audience {
    args: AudienceArgs,
    /// Says how far back a window may reach.
    ledger: Ledger,
    allows_estimates: bool,
    /// This process's part of the rates that all processes are given.
    share: f64,
    random: StdRng,
    viewers: Vec<Viewer>,
    issuer: Option<Issuer>,
    flood_token: Option<Arc<str>>,
}

impl Audience {
    pub fn new(args: AudienceArgs, ledger: Ledger, allows_estimates: bool, shard: Shard) -> anyhow::Result<Self> {
        ensure!(
            !ledger.is_production()
                || (args.viewers, args.together, args.turnover + args.on_the_minute) == (None, false, 0.0),
            "the production mix has its own viewers; leave out --viewers, --together, --turnover and --on-the-minute"
        );
        let random = StdRng::seed_from_u64(args.seed.wrapping_add((shard.index as u64) << 32));
        let issuer = ledger.portal_key.as_ref().filter(|_| !args.no_row_filter).map(|key| Issuer::new(&ledger, key));
        let flood_token = issuer.as_ref().map(|issuer| issuer.token(FLOODING_TENANT, 0));
        let share = 1.0 / shard.count as f64;
        Ok(Self { random, args, ledger, allows_estimates, share, viewers: Vec::new(), issuer, flood_token })
    }

    /// Brings the viewers to the number that this rate calls for, and returns the seats of the new ones.
    pub fn seat_for(&mut self, qps: f64) -> Range<usize> {
        let refreshes = self.share
            * qps
            * match self.ledger.is_production() {
                true => 1.0 - production::FIRST_OPENINGS - production::AD_HOC,
                false => 1.0 - self.analysts_share(),
            };
        let needed = |seconds| (refreshes * seconds as f64 / self.panels_a_page()).ceil() as usize;
        let given = (self.share * f64::from(self.args.viewers.unwrap_or(VIEWERS))).ceil() as usize;
        let (before, wanted) = (self.viewers.len(), self.refresh_seconds().map_or(given, needed));
        self.viewers.truncate(wanted);
        let newcomers = Vec::from_iter((before..wanted).map_while(|seat| self.newcomer(seat)));
        self.viewers.extend(newcomers);
        before..self.viewers.len()
    }

    pub fn refresh_seconds(&self) -> Option<usize> {
        let span = self.args.refresh.or(self.ledger.is_production().then_some(production::REFRESH));
        span.map(|span| (span.0 / SECOND).max(1) as usize)
    }

    fn weights(&self) -> [(Class, u32); 3] {
        let weights = if self.ledger.is_production() { production::WEIGHTS } else { DASHBOARD_WEIGHTS };
        weights.map(|(class, weight)| (class, if self.args.classes.contains(&class) { weight } else { 0 }))
    }

    fn has_page(&self, class: Class) -> bool {
        self.ledger.is_production() && class == Class::Advertiser
    }

    /// On average.
    fn panels_a_page(&self) -> f64 {
        let panels =
            |(class, weight): (Class, u32)| weight * if self.has_page(class) { PAGE_PANELS } else { PANELS } as u32;
        let [panels, pages] =
            [self.weights().map(panels), self.weights().map(|it| it.1)].map(|it| it.iter().sum::<u32>());
        f64::from(panels.max(1)) / f64::from(pages.max(1))
    }

    /// The analysts' own rate, if they are no share of the others'.
    fn analysts_per_s(&self) -> Option<f64> {
        match self.args.classes.contains(&Class::Analyst) {
            true => {
                self.args.analysts.map(f64::from).or(self.ledger.is_production().then_some(production::ANALYSTS_PER_S))
            }
            false => Some(0.0),
        }
    }

    fn analysts_share(&self) -> f64 {
        self.analysts_per_s().map_or(ANALYSTS_SHARE, |_| 0.0)
    }

    /// All of one viewer's panels.
    pub fn dashboard(&mut self, seat: usize, now: Millis) -> Vec<Question> {
        let panels = self.viewers[seat].panels.len();
        let page = self.ledger.is_production().then(|| Arc::new(Page::new(panels)));
        (0..panels).map(|panel| Question { page: page.clone(), ..self.refresh(seat, panel, now) }).collect()
    }

    /// What is asked during the wall-clock second that starts at `second`, in order of time since then. Arrivals are
    /// Poisson, but for regular refreshes. A flood, refreshes on the minute and those of `--turnover` come on top of `qps`.
    pub fn second(&mut self, second: Millis, qps: f64) -> Vec<(Duration, Question)> {
        let qps = qps * self.share;
        let (analysts_qps, qps) = match self.analysts_per_s() {
            Some(own) => (own * self.share, qps),
            None if self.viewers.is_empty() => (qps, 0.0),
            None => (qps * ANALYSTS_SHARE, qps - qps * ANALYSTS_SHARE),
        };
        let mut asked: Vec<_> = self.arrivals(analysts_qps).into_iter().map(|at| (at, self.analyse(second))).collect();
        if !self.viewers.is_empty() {
            self.watch(second, qps, &mut asked);
        }
        if self.has_page(Class::Advertiser) && self.args.classes.contains(&Class::Advertiser) {
            for at in self.arrivals(qps * production::AD_HOC) {
                asked.push((at, self.explore(moment(second, at))));
            }
        }
        for at in self.arrivals(f64::from(self.args.flood) * self.share) {
            asked.push((at, self.flood(second)));
        }
        asked.sort_by_key(|(at, _)| *at);
        asked
    }

    fn watch(&mut self, second: Millis, qps: f64, asked: &mut Vec<(Duration, Question)>) {
        let count = self.viewers.len();
        let mut ask = |at, questions: Vec<Question>| asked.extend(questions.into_iter().map(|question| (at, question)));
        let newcomers = count as f64 * self.args.turnover;
        let comings = match (self.args.on_the_minute > 0.0, second % MINUTE == 0) {
            _ if self.ledger.is_production() => self.arrivals(qps * production::FIRST_OPENINGS / self.panels_a_page()),
            (false, _) => self.arrivals(newcomers / 60.0),
            (true, true) => vec![Duration::ZERO; newcomers as usize],
            (true, false) => Vec::new(),
        };
        // Regular refreshes are made first, so that no newcomer's refresh is due before its opening.
        if let Some(seconds) = self.refresh_seconds() {
            // Neighbouring seats share a second, since their dashboards differ.
            let turn = (second / SECOND) as usize % seconds;
            for seat in count * turn / seconds..count * (turn + 1) / seconds {
                let at = self.viewers[seat].phase;
                ask(at, self.dashboard(seat, moment(second, at)));
            }
        }
        let mut punctual = vec![second % MINUTE == 0; (count as f64 * self.args.on_the_minute) as usize];
        for at in comings {
            let seat = self.random.random_range(0..count);
            self.viewers[seat] = self.newcomer(seat).expect("there are viewers");
            ask(at, self.dashboard(seat, moment(second, at)));
            punctual.get_mut(seat).into_iter().for_each(|due| *due = false);
        }
        for viewer in (0..punctual.len()).filter(|viewer| punctual[*viewer]) {
            ask(Duration::ZERO, self.dashboard(viewer, second));
        }
        if self.refresh_seconds().is_some() {
            return;
        }
        for at in self.arrivals(if self.args.together { qps / PANELS as f64 } else { qps }) {
            let (viewer, panel) = (self.random.random_range(0..count), self.random.random_range(0..PANELS));
            let together = self.args.together;
            ask(at, if together { self.dashboard(viewer, second) } else { vec![self.refresh(viewer, panel, second)] });
        }
    }

    fn arrivals(&mut self, per_second: f64) -> Vec<Duration> {
        let mut at = 0.0;
        let next = || {
            at -= (1.0 - self.random.random::<f64>()).ln() / per_second;
            (per_second > 0.0 && at < 1.0).then(|| Duration::from_secs_f64(at))
        };
        std::iter::from_fn(next).collect()
    }

    fn newcomer(&mut self, seat: usize) -> Option<Viewer> {
        let class = self.weights().choose_weighted(&mut self.random, |it| it.1).ok()?.0;
        Some(self.viewer(class, seat))
    }

    /// A tenant has as many viewers as its share of the events calls for.
    fn viewer(&mut self, class: Class, seat: usize) -> Viewer {
        let field = match class {
            Class::Advertiser => Some(Field::Advertiser),
            Class::Publisher => Some(Field::Publisher),
            _ => None,
        };
        let tenant = field.map(|field| self.args.tenant.map_or_else(|| self.is(field), |rank| Test::Is(field, rank)));
        let (person, phase) = (self.random.random(), Duration::from_secs_f64(self.random.random()));
        let token = match (&self.issuer, tenant) {
            (Some(issuer), Some(Test::Is(Field::Advertiser, rank))) => Some(issuer.token(rank, person)),
            _ => None,
        };
        let panels = if self.has_page(class) {
            PAGES[self.random.random_range(0..PAGES.len())].iter().collect()
        } else {
            let joined = |place| class.joined_panel(seat, place).filter(|_| self.ledger.has_labels);
            (0..PANELS).map(|place| joined(place).unwrap_or(&class.panels()[place])).collect()
        };
        let span = self.span(DASHBOARD_SPAN_WEIGHTS);
        Viewer { class, tenant, token, person, phase, panels, span, opened: [false; PAGE_PANELS] }
    }

    fn refresh(&mut self, seat: usize, place: usize, now: Millis) -> Question {
        let is_new = !std::mem::replace(&mut self.viewers[seat].opened[place], true);
        let viewer @ Viewer { class, tenant, span, person, .. } = &self.viewers[seat];
        let panel = viewer.panels[place];
        // The staff have the simple mix's panels, so half of them round their windows.
        let is_rounded =
            panel.is_rounded && (self.has_page(*class) || !self.ledger.is_production() || seat.is_multiple_of(2));
        let mut window = self.window(now, *span, if is_rounded { MINUTE } else { 1 });
        // Time that has only a sample has no exact answers.
        window.from = window.from.max(self.ledger.complete_from());
        let list = panel.listed.map(|field| list(field, *tenant, *person));
        let tests = [*tenant, panel.test, list].into_iter().flatten().collect();
        let mut query = Query { panel, tests, window, token: viewer.token.clone() };
        // Rolled-up days have summaries of whole hours only.
        let raw_from = self.ledger.raw_from(now + ROLL_UP_MARGIN);
        if window.from < raw_from {
            query.window.from =
                if query.grain() < HOUR { raw_from } else { window.from - window.from.rem_euclid(HOUR) };
        }
        let occasion = if is_new { Occasion::FirstOpening } else { Occasion::Refresh };
        Question { class: *class, occasion, query, person: Some(*person), page: None }
    }

    /// A panel with a filter and a window that neither a summary nor a cache can answer.
    fn flood(&mut self, now: Millis) -> Question {
        let (class, span) = (Class::Advertiser, self.span(ANALYST_SPAN_WEIGHTS));
        let slow = Test::Above(Field::LatencyMs, self.random.random_range(5..120));
        let window = self.raw_window(now, span, SECOND);
        let bid = Test::Above(Field::BidMicros, self.random.random_range(100..10_000));
        let tests = vec![Test::Is(Field::Advertiser, FLOODING_TENANT), slow, bid];
        let panel = &class.panels()[self.random.random_range(0..PANELS)];
        let query = Query { panel, tests, window, token: self.flood_token.clone() };
        Question { class, occasion: Occasion::Flood, query, person: None, page: None }
    }

    /// A tenant's own question, which has probably never been asked.
    fn explore(&mut self, now: Millis) -> Question {
        let Viewer { class, tenant, token, person, .. } = self.viewer(Class::Advertiser, 0);
        let subject = [Field::Country, Field::Publisher, Field::AdSize, Field::Browser, Field::Language, Field::Slot];
        let subject = subject[self.random.random_range(0..subject.len())];
        let tests = tenant.into_iter().chain(self.filters(subject)).collect();
        let (span, panel) =
            (self.span(ANALYST_SPAN_WEIGHTS), &Class::Analyst.panels()[self.random.random_range(0..PANELS)]);
        let query = Query { panel, tests, window: self.raw_window(now, span, 1), token };
        Question { class, occasion: Occasion::AdHoc, query, person: Some(person), page: None }
    }

    /// An analyst's question, which has probably never been asked.
    fn analyse(&mut self, now: Millis) -> Question {
        let first = if self.ledger.is_production() { Field::Marketplace } else { Field::Advertiser };
        let subject = [first, Field::Publisher, Field::Country, Field::AdSize];
        let subject = subject[self.random.random_range(0..subject.len())];
        let (tests, span) = (self.filters(subject), self.span(ANALYST_SPAN_WEIGHTS));
        let (nth, window) = (self.random.random_range(0..PANELS), self.window(now, span, SECOND));
        let panel = if window.from < self.ledger.complete_from() {
            ANALYST_OF_SAMPLES[nth]
        } else {
            &Class::Analyst.panels()[nth]
        };
        let mut query = Query::new(panel, tests, window);
        // Rolled-up days can answer a new question only with an estimate.
        if !(self.allows_estimates && panel.is_estimable()) {
            query.window.from = query.window.from.max(self.ledger.raw_from(now + ROLL_UP_MARGIN));
        }
        Question { class: Class::Analyst, occasion: Occasion::AdHoc, query, person: None, page: None }
    }

    fn filters(&mut self, subject: Field) -> Vec<Test> {
        let mut tests = vec![self.is(subject)];
        match self.random.random_range(0..10) {
            0..3 => tests.push(self.is(Field::Device)),
            3..6 => tests.push(Test::Either(Field::Os, self.value(Field::Os), self.value(Field::Os))),
            _ => {}
        }
        match self.random.random_range(0..10) {
            0..2 => tests.push(Test::Is(Field::EventType, 1)),
            2..4 => tests.push(Test::Above(Field::LatencyMs, self.random.random_range(20..120))),
            _ => {}
        }
        tests
    }

    /// Values are asked about as often as they occur.
    fn value(&mut self, field: Field) -> u32 {
        self.ledger.history.market.event(0, self.random.random()).get(field)
    }

    fn is(&mut self, field: Field) -> Test {
        Test::Is(field, self.value(field))
    }

    fn span(&mut self, weights: [u32; 5]) -> Millis {
        let drawn = [0, 1, 2, 3, 4].choose_weighted(&mut self.random, |i| weights[*i]).expect("they are positive");
        self.args.span.map_or(SPANS[*drawn], |span| span.0)
    }

    /// It starts on a multiple of `align`, and ends on a second unless that is finer.
    fn window(&self, now: Millis, span: Millis, align: Millis) -> Interval {
        let to = (now - self.args.behind.0) / align.min(SECOND) * align.min(SECOND);
        let from = (to - span).max(reach(&self.ledger).map_or(Millis::MIN, |reach| now - reach + align));
        Interval::new(from - from.rem_euclid(align), to)
    }

    /// The part of a window in which every raw row is kept.
    fn raw_window(&self, now: Millis, span: Millis, align: Millis) -> Interval {
        let Interval { from, to } = self.window(now, span, align);
        Interval::new(from.max(self.ledger.complete_from()).max(self.ledger.raw_from(now + ROLL_UP_MARGIN)), to)
    }
}

fn moment(second: Millis, at: Duration) -> Millis {
    second + at.as_millis() as Millis
}

/// About half of the values that a viewer is offered: of its own campaigns, or of the field's commonest thousand.
fn list(field: Field, tenant: Option<Test>, person: u64) -> Test {
    let Range { start, end } = match (field, tenant) {
        (Field::Campaign, Some(Test::Is(_, rank))) => rank * 16 + 1..rank * 16 + 16,
        _ => 1..(field.greatest_code() + 1).min(1_024),
    };
    Test::In(field, start, end, person | 1 << (start % 64))
}
