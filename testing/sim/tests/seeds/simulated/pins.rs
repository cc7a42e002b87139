use baton_catalog::Role;
use baton_sim::{
    Latency,
    pins::{self, Costs, Island, Load, Served},
};
use std::{ops::Range, time::Duration};

/// A script meets its case with any seed. These few only vary the nodes' settings, and the order of messages.
const SEEDS: Range<u64> = 0..4;
const ALL: u32 = Served::OF;
const ROUND_TRIP: Duration = Duration::from_millis(8);
const STEADY: Load = Load {
    brokers: 3,
    queries_per_s_and_broker: 100,
    commits_per_s: 0,
    latency: Latency::Fixed(Duration::from_millis(4)),
    slow: None,
};

fn percentile(times: &[Duration], percent: usize) -> Duration {
    times[(times.len() - 1) * percent / 100]
}

/// How many queries have made more than so many round trips, one after the other.
fn slower_than(costs: &Costs, round_trips: u32) -> u64 {
    costs.query_times.iter().filter(|took| **took > ROUND_TRIP * round_trips).count() as u64
}

#[test]
fn only_the_side_that_no_poll_can_miss_exposes_versions() {
    for seed in SEEDS {
        let served = |island| pins::served_in_partition(seed, island);
        assert_eq!(served(Island::Majority), Served::new(0, 0, ALL));
        assert_eq!(served(Island::Minority), Served::new(ALL, ALL, 0));
        assert_eq!(served(Island::Unannounced), Served::ALL);
    }
}

#[test]
fn no_answer_goes_backwards_while_the_quorum_changes() {
    for seed in SEEDS {
        assert_eq!(pins::served_in_partition(seed, Island::FormerQuorum), Served::new(ALL, ALL, 0));
        assert_eq!(pins::served_in_partition(seed, Island::NextQuorum).queries_of_the_other_broker, 0);
    }
}

#[test]
fn queries_go_on_without_all_coordinators_or_without_the_sequence_and_one() {
    for seed in SEEDS {
        assert_eq!(pins::served_without_coordinators(seed, 2, true), Served::new(0, ALL, ALL));
        assert_eq!(pins::served_without_coordinators(seed, 0, false), Served::new(0, ALL, ALL));
    }
}

#[test]
fn an_operator_can_go_on_without_most_coordinators_and_a_broker() {
    for seed in SEEDS {
        assert_eq!(
            pins::served_with_a_lost_majority_and_broker(seed),
            [Served::new(0, 0, 0), Served::new(ALL, ALL, 0)]
        );
    }
}

#[test]
fn a_query_that_asks_one_node_makes_one_round_trip_whichever_node_is_slow() {
    let far = Duration::from_secs(10);
    for slow in [None, Some((Role::Coordinator, far)), Some((Role::Broker, far))] {
        let costs = pins::costs(0, Load { slow, commits_per_s: 5, ..STEADY });
        // A query reads again only if a commit was on its way to the broker. At this rate, that meets about one query of each.
        let (queries, repeats) = (costs.query_times.len(), costs.runs - costs.query_times.len());
        assert!(repeats * 100 <= queries * 6, "{repeats} of {queries} queries read again with {slow:?}");
        assert!(slower_than(&costs, 1) <= repeats as u64 + queries as u64 / 25, "{slow:?}: {costs:?}");
        assert_eq!(slower_than(&costs, 2), 0, "{slow:?}");
    }
}

#[test]
fn a_pins_requests_grow_no_faster_than_the_brokers() {
    for brokers in [2, 6, 12] {
        let costs = pins::costs(0, Load { brokers, commits_per_s: 5, ..STEADY });
        let (queries, brokers) = (costs.query_times.len() as u64, brokers as u64);
        // Each broker also pins a version a few times a second, to ask the log where it ends.
        let most = 3 * (queries + 25 * brokers) + costs.commits * (2 + 4 * brokers);
        assert!(costs.pin_requests <= most, "{brokers} brokers made {} requests, over {most}", costs.pin_requests);
    }
    // A busy broker's queries share their rounds.
    let costs = pins::costs(0, Load { brokers: 2, queries_per_s_and_broker: 3_000, ..STEADY });
    assert!(costs.pin_requests <= costs.query_times.len() as u64 * 3 / 4, "{} requests", costs.pin_requests);
}

/// The table in journal/pinning.md.
#[test]
#[ignore = "it compares times, and asserts nothing"]
fn print_the_times_of_pins() {
    let (slow, paused) = (Duration::from_millis(8), Duration::from_secs(600));
    let faults = [
        ("none", None),
        ("slow coordinator", Some((Role::Coordinator, slow))),
        ("slow broker", Some((Role::Broker, slow))),
        ("paused coordinator", Some((Role::Coordinator, paused))),
        ("paused broker", Some((Role::Broker, paused))),
    ];
    for ((fault, slow), commits_per_s) in faults.map(|it| (it, 5)).into_iter().chain([(faults[0], 20)]) {
        let latency = Latency::BusyHosts;
        let load = Load { brokers: 6, queries_per_s_and_broker: 260, commits_per_s, latency, slow };
        print!("{fault}, {commits_per_s} commits/s:");
        for costs in (0..3).map(|seed| pins::costs(seed, load)) {
            let [query, request] =
                [&costs.query_times, &costs.request_times].map(|it| [50, 99].map(|at| percentile(it, at)));
            let [runs, requests] =
                [costs.runs as f64, costs.pin_requests as f64].map(|it| it / costs.query_times.len() as f64);
            print!(" {query:?} / {request:?}, {runs:.2} runs, {requests:.1} requests;");
        }
        println!();
    }
}
