//! Who asks what, and when. It has no clock and does no I/O: a seed decides it all.

use super::{
    query::{ANALYST_OF_SAMPLES, Class, PANELS, Query, Test},
    reach,
};
use crate::{
    generate::{Event, Field},
    ledger::Ledger,
    portal::Issuer,
    share,
};
use baton_types::{
    Interval, Millis, Span,
    time::{DAY, HOUR, MINUTE, SECOND},
};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use std::{ops::Range, sync::Arc, time::Duration};

const ANALYSTS_SHARE: f64 = 0.05;
/// A day counts as rolled up this long before it closes, so that it does not close under a query.
const ROLL_UP_MARGIN: Millis = MINUTE;
/// The rank of the advertiser that floods. It is large, so that its queries are costly.
const FLOODING_TENANT: u32 = 2;
const SPANS: [Millis; 5] = [HOUR, DAY, 7 * DAY, 30 * DAY, 365 * DAY];
const DASHBOARD_SPAN_WEIGHTS: [u32; 5] = [35, 25, 15, 15, 10];
const ANALYST_SPAN_WEIGHTS: [u32; 5] = [15, 20, 20, 20, 25];
const DASHBOARD_WEIGHTS: [(Class, u32); 3] = [(Class::Advertiser, 60), (Class::Publisher, 35), (Class::Exchange, 5)];

#[derive(clap::Args, Clone, Debug)]
pub struct AudienceArgs {
    #[arg(long, value_delimiter = ',', default_value = "advertiser,publisher,exchange,analyst")]
    classes: Vec<Class>,
    /// How many dashboards are open. Each keeps its tenant and its span, and has five panels
    #[arg(long, default_value_t = 2_000, value_parser = clap::value_parser!(u32).range(1..))]
    viewers: u32,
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
    /// Give each process that asks its own
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

#[derive(Clone, Debug)]
pub struct Question {
    pub class: Class,
    pub query: Query,
    /// The viewer has not shown this panel before.
    pub first_opening: bool,
    pub largest_tenant: bool,
    pub floods: bool,
}

struct Viewer {
    class: Class,
    tenant: Option<Test>,
    span: Millis,
    opened: [bool; PANELS],
    token: Option<Arc<str>>,
    /// When in its second a regular refresh is due.
    phase: Duration,
}

pub struct Audience {
    args: AudienceArgs,
    /// Says how far back a window may reach.
    ledger: Ledger,
    allows_estimates: bool,
    random: StdRng,
    viewers: Vec<Viewer>,
    issuer: Option<Issuer>,
    flood_token: Option<Arc<str>>,
}

impl Audience {
    pub fn new(args: AudienceArgs, ledger: Ledger, allows_estimates: bool) -> Self {
        let random = StdRng::seed_from_u64(args.seed);
        let issuer = ledger.portal_key.as_ref().filter(|_| !args.no_row_filter).map(Issuer::new);
        let flood_token = issuer.as_ref().map(|issuer| issuer.token(FLOODING_TENANT, 0));
        Self { random, args, ledger, allows_estimates, viewers: Vec::new(), issuer, flood_token }
    }

    /// Brings the viewers to the number that this rate calls for, and returns the seats of the new ones.
    pub fn seat_for(&mut self, qps: f64) -> Range<usize> {
        let share = if self.args.classes.contains(&Class::Analyst) { 1.0 - ANALYSTS_SHARE } else { 1.0 };
        let needed = |seconds| (qps * share * seconds as f64 / PANELS as f64).ceil() as usize;
        let (before, wanted) = (self.viewers.len(), self.refresh_seconds().map_or(self.args.viewers as usize, needed));
        self.viewers.truncate(wanted);
        let newcomers = Vec::from_iter((before..wanted).filter_map(|_| self.newcomer()));
        self.viewers.extend(newcomers);
        before..self.viewers.len()
    }

    fn refresh_seconds(&self) -> Option<usize> {
        self.args.refresh.map(|span| (span.0 / SECOND).max(1) as usize)
    }

    /// All of one viewer's panels.
    pub fn dashboard(&mut self, viewer: usize, now: Millis) -> Vec<Question> {
        (0..PANELS).map(|panel| self.refresh(viewer, panel, now)).collect()
    }

    /// What is asked during the wall-clock second that starts at `second`, in order of time since then. Arrivals are
    /// Poisson, but for regular refreshes. Newcomers, a flood and refreshes on the minute come on top of `qps`.
    pub fn second(&mut self, second: Millis, qps: f64) -> Vec<(Duration, Question)> {
        let analysts_qps = match (self.args.classes.contains(&Class::Analyst), self.viewers.is_empty()) {
            (false, _) => 0.0,
            (true, false) => qps * ANALYSTS_SHARE,
            (true, true) => qps,
        };
        let mut asked: Vec<_> = self.arrivals(analysts_qps).into_iter().map(|at| (at, self.analyse(second))).collect();
        if !self.viewers.is_empty() {
            self.watch(second, qps - analysts_qps, &mut asked);
        }
        for at in self.arrivals(self.args.flood.into()) {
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
            (false, _) => self.arrivals(newcomers / 60.0),
            (true, true) => vec![Duration::ZERO; newcomers as usize],
            (true, false) => Vec::new(),
        };
        let mut punctual = vec![second % MINUTE == 0; (count as f64 * self.args.on_the_minute) as usize];
        for at in comings {
            let seat = self.random.random_range(0..count);
            self.viewers[seat] = self.newcomer().expect("there are viewers");
            ask(at, self.dashboard(seat, second));
            punctual.get_mut(seat).into_iter().for_each(|due| *due = false);
        }
        for viewer in (0..punctual.len()).filter(|viewer| punctual[*viewer]) {
            ask(Duration::ZERO, self.dashboard(viewer, second));
        }
        if let Some(seconds) = self.refresh_seconds() {
            // Neighbouring seats share a second, since their dashboards differ.
            let turn = (second / SECOND) as usize % seconds;
            for seat in count * turn / seconds..count * (turn + 1) / seconds {
                ask(self.viewers[seat].phase, self.dashboard(seat, second));
            }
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

    fn newcomer(&mut self) -> Option<Viewer> {
        let weight = |(class, weight): &(Class, u32)| if self.args.classes.contains(class) { *weight } else { 0 };
        let class = DASHBOARD_WEIGHTS.choose_weighted(&mut self.random, weight).ok()?.0;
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
        Some(Viewer { class, tenant, token, phase, span: self.span(DASHBOARD_SPAN_WEIGHTS), opened: [false; PANELS] })
    }

    fn refresh(&mut self, viewer: usize, panel: usize, now: Millis) -> Question {
        let mut window = self.window(now, self.viewers[viewer].span, MINUTE);
        // Time that has only a sample has no exact answers.
        window.from = window.from.max(self.ledger.complete_from());
        let Viewer { class, tenant, opened, token, .. } = &mut self.viewers[viewer];
        let joined = class.joined_panel(viewer, panel).filter(|_| self.ledger.has_labels);
        let shown = joined.unwrap_or(&class.panels()[panel]);
        let mut query = Query { panel: shown, tests: Vec::from_iter(*tenant), window, token: token.clone() };
        // Rolled-up days have summaries of whole hours only.
        let raw_from = self.ledger.raw_from(now + ROLL_UP_MARGIN);
        if window.from < raw_from {
            query.window.from =
                if query.grain().1 < HOUR { raw_from } else { window.from - window.from.rem_euclid(HOUR) };
        }
        Question {
            class: *class,
            query,
            first_opening: !std::mem::replace(&mut opened[panel], true),
            largest_tenant: matches!(tenant, Some(Test::Is(_, 1))),
            floods: false,
        }
    }

    /// A panel with a filter and a window that neither a summary nor a cache can answer.
    fn flood(&mut self, now: Millis) -> Question {
        let (class, span) = (Class::Advertiser, self.span(ANALYST_SPAN_WEIGHTS));
        let slow = Test::Above(Field::LatencyMs, self.random.random_range(5..120));
        let mut window = self.window(now, span, SECOND);
        window.from = window.from.max(self.ledger.complete_from()).max(self.ledger.raw_from(now + ROLL_UP_MARGIN));
        let bid = Test::Above(Field::BidMicros, self.random.random_range(100..10_000));
        let tests = vec![Test::Is(Field::Advertiser, FLOODING_TENANT), slow, bid];
        let panel = &class.panels()[self.random.random_range(0..PANELS)];
        let query = Query { panel, tests, window, token: self.flood_token.clone() };
        Question { class, query, first_opening: false, largest_tenant: false, floods: true }
    }

    /// A question that has probably never been asked.
    fn analyse(&mut self, now: Millis) -> Question {
        let subject = [Field::Advertiser, Field::Publisher, Field::Country, Field::AdSize];
        let subject = subject[self.random.random_range(0..subject.len())];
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
        let span = self.span(ANALYST_SPAN_WEIGHTS);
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
        Question { class: Class::Analyst, query, first_opening: false, largest_tenant: false, floods: false }
    }

    /// Values are asked about as often as they occur.
    fn value(&mut self, field: Field) -> u32 {
        Event::new(0, self.random.random(), self.ledger.history.advertisers).get(field)
    }

    fn is(&mut self, field: Field) -> Test {
        Test::Is(field, self.value(field))
    }

    fn span(&mut self, weights: [u32; 5]) -> Millis {
        let drawn = [0, 1, 2, 3, 4].choose_weighted(&mut self.random, |i| weights[*i]).expect("they are positive");
        self.args.span.map_or(SPANS[*drawn], |span| span.0)
    }

    pub fn window(&self, now: Millis, span: Millis, align: Millis) -> Interval {
        let to = (now - self.args.behind.0) / SECOND * SECOND;
        let from = (to - span).max(reach(&self.ledger).map_or(Millis::MIN, |reach| now - reach + align));
        Interval::new(from - from.rem_euclid(align), to)
    }
}
