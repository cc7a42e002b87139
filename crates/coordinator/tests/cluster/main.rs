//! The coordinator as a whole. The clock is simulated, so the times here are exact and do not depend on the machine.

mod rerouting;
mod rig;

use baton_catalog::{Op, QueryOp, QueryOwner, QueryState, Quorum, Refusal, TableOp};
use baton_storage::Store;
use baton_types::{
    Interval, Keep, LoadId, NodeId, QueryId, SegmentMeta, Span, TableSpec,
    time::{DAY, HOUR},
};
use baton_wire::{CallError, NodeState, Propose, TransportExt};
use rig::{COORDINATORS, ENDLESS, Rig, START, TABLE, seconds};
use std::{collections::BTreeMap, sync::atomic::Ordering::Relaxed};
use tokio::time::{Instant, sleep};

async fn leads(rig: &Rig) -> Vec<usize> {
    let mut leads = BTreeMap::<NodeId, usize>::new();
    rig.table().await.tails.iter().for_each(|tail| *leads.entry(tail.leader.unwrap()).or_default() += 1);
    leads.into_values().collect()
}

async fn drain(rig: &Rig, name: &str) {
    let (node, _) = rig.catalog().await.node(name).unwrap();
    rig.propose(Op::Drain { node, draining: true }).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn an_idle_cluster_moves_nothing_and_commits_only_the_time_for_a_retention() {
    let rig = Rig::new(|config| config.job_slots = 2).await;
    rig.load(5).await;
    rig.settle().await;
    // A retention needs measured time in the catalog: a commit a minute, and one for each chunk that expires.
    let (version, loaded, segments) = (rig.catalog().await.version, rig.loaded(), rig.table().await.timeline.clone());
    sleep(seconds(1_500)).await;
    assert!(rig.catalog().await.version.0 - version.0 <= 25 + 3);
    assert_eq!((rig.loaded(), segments.diff(&rig.table().await.timeline).count()), (loaded, 0));

    let spec = TableSpec { retention: None, ..TableSpec::clone(&rig.table().await.spec) };
    rig.propose(Op::Table(TABLE, TableOp::Update(spec.into()))).await.unwrap();
    let before = (rig.catalog().await.version, rig.loaded());
    sleep(seconds(1_500)).await;
    assert_eq!((rig.catalog().await.version, rig.loaded()), before);
    assert!(rig.status().await.nodes.iter().all(|node| node.state == NodeState::Up));
}

#[tokio::test(start_paused = true)]
async fn one_standby_takes_over_from_a_leader_that_is_killed_paused_or_cut_off() {
    for fault in ["kill", "pause", "cut"] {
        let mut rig = Rig::new(|_| {}).await;
        let (old, before, started) = (rig.leading().await, rig.catalog().await, Instant::now());
        match fault {
            "kill" => rig.process(&old).kill(),
            "pause" => rig.process(&old).pause(),
            _ => rig.cut_off(&[&old]),
        }
        rig.checkpoint(0).await.unwrap();
        println!("{fault}: saved again after {:?}", started.elapsed());
        assert!(started.elapsed() < seconds(3));
        sleep(seconds(100)).await;
        match fault {
            "kill" => rig.start(&old),
            "pause" => rig.process(&old).resume(),
            _ => rig.cut_off(&[]),
        }
        sleep(seconds(20)).await;
        let after = rig.catalog().await;
        assert_eq!(after.epoch.0, before.epoch.0 + 1, "{fault}");
        assert_eq!(after.tables[&TABLE].tails[1..], before.tables[&TABLE].tails[1..], "{fault}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_standby_on_the_small_side_of_a_cut_leaves_a_working_leader_alone() {
    let rig = Rig::new(|_| {}).await;
    let before = rig.catalog().await;
    let standby = if rig.leading().await == "coordinator-1" { "coordinator-2" } else { "coordinator-1" };
    rig.cut_off(&[standby, "server-0"]);
    for _ in 0..100 {
        rig.checkpoint(0).await.unwrap();
        sleep(seconds(1)).await;
    }
    assert_eq!(rig.catalog().await.epoch, before.epoch);
}

#[tokio::test(start_paused = true)]
async fn a_new_leader_answers_heartbeats_before_it_knows_what_servers_hold() {
    let mut rig = Rig::new(|_| {}).await;
    rig.start("server-limited");
    rig.settle().await;
    let before = rig.welcome().epoch;
    rig.hang_compute();
    rig.process(&rig.leading().await).kill();
    sleep(seconds(20)).await;
    assert!(rig.welcome().epoch > before);
}

#[tokio::test(start_paused = true)]
async fn a_lone_leader_that_wakes_from_a_pause_takes_nobody_for_dead() {
    let rig = Rig::new(|_| {}).await;
    rig.load(30).await;
    let leader = rig.leading().await;
    (0..3).map(|it| format!("coordinator-{it}")).filter(|it| *it != leader).for_each(|it| rig.process(&it).kill());
    rig.settle().await;
    let (before, quorum) = (rig.catalog().await.version, rig.quorum().await);
    assert_eq!((quorum.members.len(), &quorum.next), (3, &None));
    // It has yet to notice the two that are really dead. For them it makes one commit, which announces the end of the quorum.
    let ending = Quorum { next: Some(Default::default()), ..quorum };
    for _ in 0..2 {
        rig.process(&leader).pause();
        sleep(seconds(300)).await;
        rig.process(&leader).resume();
        sleep(seconds(10)).await;
        assert_eq!((rig.catalog().await.version.0, &rig.quorum().await), (before.0 + 1, &ending));
    }
}

#[tokio::test(start_paused = true)]
async fn a_deposed_leader_does_not_refuse_what_its_successor_has_committed() {
    let rig = Rig::new(|_| {}).await;
    let (old, load) = (rig.leading().await, LoadId(1));
    rig.process(&old).pause();
    let stamp = rig.propose(Op::Table(TABLE, TableOp::BeginLoad { load, replace: None })).await.unwrap();
    let abort = Propose {
        stamp,
        id: 1,
        op: Op::Table(TABLE, TableOp::AbortLoad(load)),
        receipt: None,
        premises: None,
        clock: START,
    };
    let version = rig.leader.call(abort.clone(), seconds(5)).await.unwrap();
    rig.checkpoint(0).await.unwrap();
    assert_eq!(rig.leader.call(abort.clone(), seconds(5)).await, Ok(version), "a repeat gets the same reply");
    let wake = async {
        sleep(seconds(1)).await;
        rig.process(&old).resume();
    };
    assert_eq!(tokio::join!(rig.client.call(&old, abort.clone(), seconds(5)), wake).0, Err(CallError::NotLeader));
    assert_eq!(rig.propose(abort.op).await, Ok(version), "the table remembers how the load ended");
    let finish = Op::Table(TABLE, TableOp::FinishLoad { load, files: 0 });
    assert!(matches!(rig.propose(finish).await, Err(CallError::Refused(Refusal::NotFound(_)))));
}

#[tokio::test(start_paused = true)]
async fn a_late_copy_of_a_refused_request_is_refused_too_by_any_leader() {
    let rig = Rig::new(|_| {}).await;
    rig.load(3).await;
    let (load, replace) = (LoadId(1), Some(Interval::new(START - DAY, START)));
    let stamp = rig.propose(Op::Table(TABLE, TableOp::BeginLoad { load, replace })).await.unwrap();
    let (node, _) = rig.catalog().await.node("ingester-0").unwrap();
    let early = [(1, Op::Table(TABLE, TableOp::FinishLoad { load, files: 1 })), (2, Op::Forget(node))];
    let all_are_refused = async || {
        for (id, op) in early.clone() {
            let reply = rig
                .leader
                .call(Propose { stamp, id, op, receipt: None, premises: None, clock: START }, seconds(10))
                .await;
            assert!(matches!(reply, Err(CallError::Refused(_))), "{reply:?}");
        }
    };
    all_are_refused().await;
    rig.propose(Op::Table(TABLE, TableOp::Stage { load, files: vec![rig.file().await] })).await.unwrap();
    rig.process("ingester-0").kill();
    all_are_refused().await;
    rig.process(&rig.leading().await).kill();
    all_are_refused().await;
    assert!(rig.table().await.tombstones.is_empty());
    for (_, op) in early {
        rig.propose(op).await.expect("a new request is judged afresh");
    }
}

#[tokio::test(start_paused = true)]
async fn the_end_of_an_upgrade_does_not_go_by_the_heartbeat_of_a_process_that_has_just_ended() {
    let rig = Rig::new(|_| {}).await;
    rig.process("ingester-0").kill();
    let next = baton_types::Format(baton_types::Format::NEWEST.0 + 1);
    let refusal = rig.propose(Op::FinishUpgrade(next)).await.unwrap_err().to_string();
    assert!(refusal.contains("ingester-0 is silent") && refusal.contains("ingester-1 still runs"), "{refusal}");
}

#[tokio::test(start_paused = true)]
async fn checkpoints_share_commits_and_loads_each_get_their_own() {
    let rig = Rig::new(|_| {}).await;
    let before = rig.catalog().await.version.0;
    futures::future::try_join_all((0..6).map(|partition| rig.checkpoint(partition))).await.unwrap();
    assert!(rig.catalog().await.version.0 <= before + 2);
    let finishes = [rig.stage(1, None).await, rig.stage(1, None).await, rig.stage(1, None).await];
    let versions = futures::future::try_join_all(finishes.map(|op| rig.propose(op))).await.unwrap();
    assert_eq!(std::collections::BTreeSet::from_iter(versions).len(), 3);
    rig.assert_copies(2).await;
}

#[tokio::test(start_paused = true)]
async fn followers_take_over_and_partitions_even_out_again() {
    let mut rig = Rig::new(|_| {}).await;
    assert_eq!(leads(&rig).await, [2, 2, 2]);
    let before = rig.table().await;
    let (dead, _) = rig.catalog().await.node("ingester-0").unwrap();
    rig.process("ingester-0").kill();
    sleep(seconds(2)).await;
    for (was, is) in before.tails.iter().zip(&rig.table().await.tails) {
        assert!(![is.leader, is.follower].contains(&Some(dead)) && is.follower.is_some());
        assert!([was.leader, was.follower].contains(&is.leader));
    }
    rig.start("ingester-0");
    sleep(seconds(30)).await;
    assert_eq!(leads(&rig).await, [2, 2, 2]);
    drain(&rig, "ingester-1").await;
    sleep(seconds(5)).await;
    assert_eq!((leads(&rig).await, rig.state("ingester-1").await), (vec![3, 3], NodeState::Drained));
}

#[tokio::test(start_paused = true)]
async fn an_ingester_that_cannot_read_gives_way_but_an_outage_causes_no_churn() {
    let rig = Rig::new(|_| {}).await;
    rig.process("ingester-0").reaches_log.store(false, Relaxed);
    sleep(seconds(6)).await;
    assert_eq!(leads(&rig).await.len(), 2);
    let before = rig.table().await.tails[0].epoch.0;
    ["ingester-1", "ingester-2"].iter().for_each(|name| rig.process(name).reaches_log.store(false, Relaxed));
    sleep(seconds(600)).await;
    assert!(rig.table().await.tails[0].epoch.0 <= before + 20);
    rig.disks.keys().for_each(|name| rig.process(name).reaches_log.store(true, Relaxed));
    sleep(seconds(70)).await;
    assert_eq!(leads(&rig).await, [2, 2, 2]);
}

#[tokio::test(start_paused = true)]
async fn handoff_goes_round_silent_and_failing_servers_and_repair_follows() {
    let rig = Rig::new(|_| {}).await;
    rig.process("server-0").pause();
    rig.disks["server-1"].full.store(true, Relaxed);
    futures::future::join_all((0..6).map(|partition| rig.seal(partition))).await;
    sleep(seconds(2)).await;
    assert_eq!(rig.table().await.timeline.len(), 6);
    rig.assert_copies(1).await;
    assert_eq!(rig.status().await.tables[0].under_replicated, 6);
    rig.process("server-0").resume();
    rig.disks["server-1"].full.store(false, Relaxed);
    rig.settle().await;
    rig.assert_copies(2).await;
    assert_eq!(rig.status().await.tables[0].under_replicated, 0);
}

#[tokio::test(start_paused = true)]
async fn a_lost_server_is_replaced_after_the_grace_and_relieved_of_what_it_comes_back_with() {
    let mut rig = Rig::new(|_| {}).await;
    rig.load(300).await;
    rig.settle().await;
    rig.process("server-0").kill();
    sleep(seconds(55)).await;
    assert_eq!((rig.state("server-0").await, rig.loaded()), (NodeState::Away, 600));
    assert!(rig.status().await.tables[0].under_replicated > 150);
    rig.settle().await;
    assert_eq!(rig.disks["server-1"].files.lock().len(), 300);
    rig.start("server-0");
    sleep(seconds(60)).await;
    rig.assert_copies(2).await;
    assert_eq!(rig.on_disks(), 600);
    let refilled = rig.disks["server-0"].files.lock().len();
    assert!((186..=214).contains(&refilled), "{refilled}");
}

#[tokio::test(start_paused = true)]
async fn a_server_with_an_empty_disk_is_refilled() {
    let mut rig = Rig::new(|_| {}).await;
    rig.load(3_000).await;
    rig.process("server-0").kill();
    rig.disks["server-0"].files.lock().clear();
    rig.start("server-0");
    sleep(seconds(1)).await;
    assert_eq!(rig.state("server-0").await, NodeState::CatchingUp);
    rig.settle().await;
    rig.assert_copies(2).await;
}

#[tokio::test(start_paused = true)]
async fn a_segment_without_any_good_copy_keeps_no_restarted_server_from_being_ready() {
    let mut rig = Rig::new(|_| {}).await;
    rig.load(1).await;
    rig.settle().await;
    let (catalog, segment) = (rig.catalog().await, rig.table().await.timeline.iter().next().unwrap().clone());
    rig.deep.delete(&segment.id().path()).await.unwrap();
    let holders: Vec<_> = segment.holders.iter().map(|id| &catalog.nodes[id].name).collect();
    // While the other holder has the last copy, a rolling restart must not go on to it.
    for (holder, expected) in holders.iter().zip([NodeState::CatchingUp, NodeState::Up]) {
        rig.process(holder).kill();
        rig.disks[*holder].files.lock().clear();
        rig.start(holder);
        sleep(seconds(20)).await;
        assert_eq!(rig.state(holder).await, expected);
    }
    assert_eq!(rig.state(holders[0]).await, NodeState::Up);
}

#[tokio::test(start_paused = true)]
async fn replicas_change_and_servers_drain() {
    let rig = Rig::new(|_| {}).await;
    rig.load(100).await;
    for replicas in [3, 1, 2] {
        let spec = TableSpec { replicas, ..(*rig.table().await.spec).clone() };
        rig.propose(Op::Table(TABLE, TableOp::Update(spec.into()))).await.unwrap();
        rig.settle().await;
        rig.assert_copies(replicas.into()).await;
    }
    for (name, copies) in [("server-0", 2), ("server-1", 1)] {
        drain(&rig, name).await;
        rig.settle().await;
        assert_eq!(rig.state(name).await, NodeState::Drained);
        rig.assert_copies(copies).await;
    }
    drain(&rig, "server-2").await;
    sleep(seconds(30)).await;
    assert_eq!((rig.state("server-2").await, rig.on_disks()), (NodeState::Draining, 100));
}

#[tokio::test(start_paused = true)]
async fn a_job_whose_server_dies_runs_again_and_settled_waits_for_it() {
    let rig = Rig::new(|config| config.job_slots = 1).await;
    rig.load(40).await;
    assert!(!rig.status().await.settled);
    sleep(seconds(1)).await;
    rig.process(&rig.status().await.jobs[0].node).pause();
    rig.settle().await;
    let table = rig.table().await;
    assert_eq!((table.timeline.len(), table.timeline.rows()), (1, 40));
    assert_eq!(rig.status().await.jobs.iter().map(|job| job.error.is_some()).collect::<Vec<_>>(), [false, true]);
    rig.assert_copies(2).await;
}

#[tokio::test(start_paused = true)]
async fn a_job_under_which_two_servers_died_is_set_aside_and_status_says_so() {
    let rig = Rig::new(|config| config.job_slots = 1).await;
    rig.load(40).await;
    for _ in 0..2 {
        let server = loop {
            sleep(seconds(1) / 10).await;
            if let Some(job) = rig.status().await.jobs.iter().find(|job| job.ended.is_none()) {
                break rig.process(&job.node);
            }
        };
        server.pause();
        while rig.status().await.jobs.iter().any(|job| job.ended.is_none()) {
            sleep(seconds(1) / 10).await;
        }
        server.resume();
    }
    sleep(seconds(5)).await;
    let status = rig.status().await;
    assert!(status.tables[0].problem.as_ref().is_some_and(|problem| problem.contains("set aside")));
    assert_eq!(status.jobs.len(), 2);
    rig.settle().await;
    assert_eq!((rig.table().await.timeline.len(), &rig.status().await.tables[0].problem), (1, &None));
}

#[tokio::test(start_paused = true)]
async fn endless_jobs_hold_up_no_other_table_and_end_with_their_own() {
    let rig = Rig::new(|config| config.job_slots = 1).await;
    let spec = TableSpec { name: ENDLESS.into(), retention: None, ..TableSpec::clone(&rig.table().await.spec) };
    rig.propose(Op::CreateTable(spec.into())).await.unwrap();
    let (endless, load, mut files) = (rig.catalog().await.table(ENDLESS).unwrap().id, LoadId(1), Vec::new());
    for n in 0..200 {
        let time = START - (1 + n % 5) * 40 * DAY;
        files.push(SegmentMeta { spans: Interval::new(time, time + 1).into(), ..rig.file().await });
    }
    let (begin, finish) = (TableOp::BeginLoad { load, replace: None }, TableOp::FinishLoad { load, files: 200 });
    for op in [begin, TableOp::Stage { load, files }, finish] {
        rig.propose(Op::Table(endless, op)).await.unwrap();
    }
    let running = async || rig.status().await.jobs.iter().filter(|job| job.ended.is_none()).count();
    sleep(seconds(30)).await;
    assert_eq!(running().await, 3);

    rig.load(40).await;
    sleep(seconds(30)).await;
    assert_eq!((rig.table().await.timeline.len(), running().await), (1, 3));
    rig.propose(Op::DropTable(endless)).await.unwrap();
    sleep(seconds(2)).await;
    assert_eq!(running().await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_job_outlasts_a_brief_silence_of_its_server() {
    let rig = Rig::new(|config| config.job_slots = 1).await;
    rig.load(40).await;
    sleep(seconds(1)).await;
    let server = rig.status().await.jobs[0].node.clone();
    rig.process(&server).pause();
    sleep(seconds(2)).await;
    assert_eq!(rig.state(&server).await, NodeState::Away);
    rig.process(&server).resume();
    rig.settle().await;
    assert_eq!(rig.status().await.jobs.iter().map(|job| &job.error).collect::<Vec<_>>(), [&None]);
}

#[tokio::test(start_paused = true)]
async fn a_job_keeps_the_inputs_that_are_moved_off_its_server() {
    let rig = Rig::new(|config| (config.job_slots, config.release_delay) = (1, seconds(0))).await;
    rig.load(40).await;
    sleep(seconds(1) / 2).await;
    drain(&rig, &rig.status().await.jobs[0].node).await;
    rig.settle().await;
    assert_eq!(rig.status().await.jobs.iter().map(|job| &job.error).collect::<Vec<_>>(), [&None]);
    sleep(seconds(15)).await;
    assert_eq!(rig.on_disks(), 2);
}

#[tokio::test(start_paused = true)]
async fn garbage_goes_after_the_grace_even_if_the_leader_changes() {
    let rig = Rig::new(|config| (config.garbage_grace, config.load_timeout) = (seconds(60), seconds(20))).await;
    rig.load(3).await;
    rig.seal(0).await;
    rig.stage(2, None).await;
    let late = rig.file().await;
    sleep(seconds(55)).await;
    assert_eq!(rig.in_deep_storage().await, 8);
    sleep(seconds(10)).await;
    assert_eq!(rig.in_deep_storage().await, 7, "the sealed checkpoint has gone");
    rig.process(&rig.leading().await).kill();
    sleep(seconds(300)).await;
    assert_eq!((rig.in_deep_storage().await, rig.on_disks()), (4, 8));
    rig.propose(Op::Table(TABLE, TableOp::BeginLoad { load: LoadId(1), replace: None })).await.unwrap();
    let stage = rig.propose(Op::Table(TABLE, TableOp::Stage { load: LoadId(1), files: vec![late] })).await;
    assert!(matches!(stage, Err(CallError::Refused(Refusal::Stale(_)))), "what was deleted cannot be committed");
}

#[tokio::test(start_paused = true)]
async fn garbage_goes_even_if_no_leader_lasts_for_the_grace() {
    let rig = Rig::new(|config| config.garbage_grace = seconds(60)).await;
    rig.seal(0).await;
    rig.file().await;
    assert_eq!(rig.in_deep_storage().await, 3, "a seal, its checkpoint, and a file that was never committed");
    for _ in 0..20 {
        rig.cut_off(&[&rig.leading().await]);
        sleep(seconds(15)).await;
    }
    assert!(rig.catalog().await.epoch.0 > 20);
    assert_eq!(rig.in_deep_storage().await, 1);
}

#[tokio::test(start_paused = true)]
async fn wrong_clocks_expire_nothing_however_many_they_are() {
    let rig = Rig::new(|config| config.expiry_undo = seconds(1)).await;
    rig.load(3).await;
    let replace = Some(Interval::new(START - DAY, START));
    rig.propose(rig.stage(1, replace).await).await.unwrap();
    let before = rig.table().await;
    rig.process(&rig.leading().await).skew.store(1_000 * DAY, Relaxed);
    sleep(seconds(10)).await;
    rig.disks.keys().for_each(|name| _ = rig.process(name).skew.fetch_add(365 * DAY, Relaxed));
    for _ in 0..3 {
        sleep(seconds(15)).await;
        rig.cut_off(&[&rig.leading().await]);
    }
    sleep(seconds(15)).await;
    let table = rig.table().await;
    assert_eq!((table.timeline.len(), table.retained()), (4, before.retained()));
    assert!(table.tombstones[0].is_restorable());
}

#[tokio::test(start_paused = true)]
async fn a_lease_keeps_its_files_under_a_new_leader_until_it_is_no_longer_renewed() {
    let rig = Rig::new(|config| config.garbage_grace = seconds(5)).await;
    rig.load(3).await;
    let (id, pinned) = (QueryId(1), rig.catalog().await.version);
    let renew = async || rig.propose(Op::Query(id, QueryOp::Report(QueryState::Running(0)))).await;
    rig.propose(Op::Query(id, QueryOp::Begin { owner: QueryOwner::default(), pinned })).await.unwrap();
    rig.propose(Op::DropTable(TABLE)).await.unwrap();
    for renewal in 0..20 {
        if renewal == 10 {
            rig.process(&rig.leading().await).kill();
        }
        sleep(seconds(10)).await;
        renew().await.unwrap();
    }
    assert_eq!(rig.in_deep_storage().await, 3);

    sleep(seconds(70)).await;
    assert!(matches!(rig.catalog().await.long_queries[&id].state, QueryState::Failed { .. }));
    assert!(matches!(renew().await, Err(CallError::Refused(Refusal::NotFound(_)))));
    assert_eq!(rig.in_deep_storage().await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_leap_of_the_clock_does_not_take_a_fresh_result_away() {
    let rig = Rig::new(|_| {}).await;
    let (id, pinned) = (QueryId(1), rig.catalog().await.version);
    rig.propose(Op::Query(id, QueryOp::Begin { owner: QueryOwner::default(), pinned })).await.unwrap();
    rig.propose(Op::Query(id, QueryOp::Report(QueryState::failed("invalid", "no such table")))).await.unwrap();
    rig.process(&rig.leading().await).skew.store(365 * DAY, Relaxed);
    sleep(seconds(3_700)).await;
    assert!((3_600_000..3_700_000).contains(&rig.catalog().await.long_queries[&id].kept_for));
    let changed = rig.catalog().await.long_queries[&id].changed;
    rig.propose(Op::Query(id, QueryOp::KeptFor { changed, time: DAY - 100_000 })).await.unwrap();
    sleep(seconds(90)).await;
    assert!(rig.catalog().await.long_queries.contains_key(&id));
    sleep(seconds(20)).await;
    assert!(rig.catalog().await.long_queries.is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_first_retention_hides_no_more_than_its_sender_counted() {
    let rig = Rig::new(|config| config.expiry_undo = seconds(1)).await;
    rig.load(3).await;
    let spec = rig.table().await.spec.clone();
    let without = TableSpec { retention: None, ..TableSpec::clone(&spec) };
    rig.propose(Op::Table(TABLE, TableOp::Update(without.into()))).await.unwrap();
    rig.disks.keys().for_each(|name| _ = rig.process(name).skew.fetch_add(365 * DAY, Relaxed));
    sleep(seconds(10)).await;
    rig.propose(Op::Table(TABLE, TableOp::Update(spec))).await.unwrap();
    sleep(seconds(60)).await;
    assert_eq!(rig.table().await.timeline.len(), 3);
}

#[tokio::test(start_paused = true)]
async fn a_first_retention_deletes_nothing_although_its_senders_clock_is_as_wrong_as_all_others() {
    let rig = Rig::new(|config| config.expiry_undo = seconds(1)).await;
    rig.load(3).await;
    let spec = rig.table().await.spec.clone();
    let without = TableSpec { retention: None, ..TableSpec::clone(&spec) };
    rig.propose(Op::Table(TABLE, TableOp::Update(without.into()))).await.unwrap();
    let skew_all = |by| rig.disks.keys().for_each(|name| _ = rig.process(name).skew.fetch_add(by, Relaxed));
    skew_all(365 * DAY);
    rig.client.skew.fetch_add(365 * DAY, Relaxed);
    sleep(seconds(10)).await;
    rig.propose(Op::Table(TABLE, TableOp::Update(spec))).await.unwrap();
    sleep(seconds(60)).await;
    assert!(rig.table().await.retained().contains(START - DAY), "nor does it hide anything");
    assert!(rig.status().await.tables[0].problem.as_ref().is_some_and(|it| it.contains("baton table set-clock")));
    skew_all(-365 * DAY);
    sleep(seconds(10)).await;
    assert!(rig.table().await.retained().contains(START - DAY) && rig.table().await.timeline.len() == 3);
}

#[tokio::test(start_paused = true)]
async fn a_table_that_is_created_while_all_nodes_clocks_are_ahead_goes_by_that_of_deep_storage() {
    let rig = Rig::new(|config| config.expiry_undo = seconds(1)).await;
    *rig.deep.clock.lock() = Some(START);
    rig.disks.keys().for_each(|name| _ = rig.process(name).skew.fetch_add(365 * DAY, Relaxed));
    rig.client.skew.fetch_add(365 * DAY, Relaxed);
    sleep(seconds(10)).await;
    let spec = TableSpec { name: "new".into(), ..TableSpec::clone(&rig.table().await.spec) };
    rig.propose(Op::CreateTable(spec.into())).await.unwrap();
    sleep(seconds(60)).await;
    assert!(rig.catalog().await.table("new").unwrap().retained().contains(START - DAY));
}

#[tokio::test(start_paused = true)]
async fn expiry_makes_up_for_an_outage_and_can_be_undone_meanwhile() {
    let mut rig = Rig::new(|config| config.expiry_undo = seconds(60)).await;
    rig.load(3).await;
    let retain = async |rig: &Rig, retention| {
        let spec = TableSpec { retention, chunk: Span(1_000), ..TableSpec::clone(&rig.table().await.spec) };
        rig.propose(Op::Table(TABLE, TableOp::Update(spec.into()))).await.unwrap();
    };
    // The rows have 400 s left, and no coordinator runs for that long.
    retain(&rig, Some(Span(DAY + 400_000))).await;
    COORDINATORS.iter().for_each(|name| rig.process(name).kill());
    sleep(seconds(400)).await;
    COORDINATORS.iter().for_each(|name| rig.start(name));
    let is_visible = async || rig.table().await.retained().contains(START - DAY);
    sleep(seconds(150)).await;
    assert!(is_visible().await);
    sleep(seconds(200)).await;
    assert!(!is_visible().await);
    assert_eq!(rig.table().await.timeline.len(), 3, "measured time does not yet prove that they are old enough");
    sleep(seconds(120)).await;
    assert_eq!(rig.table().await.timeline.len(), 0);
    retain(&rig, None).await;
    rig.load(1).await;
    assert!(is_visible().await);
}

#[tokio::test(start_paused = true)]
async fn a_new_leader_does_not_take_a_leap_of_all_clocks_for_an_outage() {
    for (restarted, keep_their_folders) in [(1, true), (3, true), (3, false)] {
        let mut rig = Rig::new(|_| {}).await;
        rig.load(3).await;
        let retention = Some(Span(DAY + 400_000));
        let spec = TableSpec { retention, chunk: Span(1_000), ..TableSpec::clone(&rig.table().await.spec) };
        rig.propose(Op::Table(TABLE, TableOp::Update(spec.into()))).await.unwrap();
        let (leader, mut coordinators) = (rig.leading().await, COORDINATORS);
        coordinators.sort_by_key(|name| *name != leader);
        for name in &coordinators[..restarted] {
            rig.process(name).kill();
            if !keep_their_folders {
                rig.disks.remove(*name);
            }
            rig.start(name);
        }
        rig.disks.keys().for_each(|name| _ = rig.process(name).skew.fetch_add(3_600_000, Relaxed));
        sleep(seconds(380)).await;
        assert!(rig.table().await.retained().contains(START - DAY));
        sleep(seconds(40)).await;
        assert!(!rig.table().await.retained().contains(START - DAY));
    }
}

#[tokio::test(start_paused = true)]
async fn a_replacement_becomes_final_and_a_new_coordinator_starts_from_a_snapshot() {
    let mut rig = Rig::new(|config| (config.rollback_window, config.snapshot_every) = (seconds(30), 2)).await;
    rig.load(3).await;
    rig.propose(rig.stage(1, Some(Interval::new(START - DAY, START))).await).await.unwrap();
    sleep(seconds(25)).await;
    assert_eq!(rig.table().await.timeline.len(), 4);
    sleep(seconds(10)).await;
    let leader = rig.leading().await;
    rig.process(&leader).kill();
    rig.start(&leader);
    rig.settle().await;
    let table = rig.table().await;
    assert_eq!((table.timeline.len(), table.tombstones.len(), rig.leading().await), (1, 0, leader));
}

#[tokio::test(start_paused = true)]
async fn a_cold_load_stays_on_one_server_only_while_its_roll_up_is_due() {
    let rig = Rig::new(|config| (config.expiry_undo, config.job_slots) = (seconds(1), 0)).await;
    let keep_raw = async |raw| {
        let keep = Keep { local: Some(Span(HOUR)), raw, ..Keep::default() };
        let spec = TableSpec { keep, ..TableSpec::clone(&rig.table().await.spec) };
        rig.propose(Op::Table(TABLE, TableOp::Update(spec.into()))).await.unwrap();
        sleep(seconds(180)).await;
    };
    keep_raw(Some(Span(HOUR))).await;
    rig.load(6).await;
    sleep(seconds(60)).await;
    rig.assert_copies(1).await;
    assert_eq!(rig.loaded(), 6);

    keep_raw(None).await;
    rig.assert_copies(0).await;
    assert_eq!(rig.on_disks(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_cold_load_into_a_partly_expired_day_stays_on_no_server() {
    let rig = Rig::new(|config| (config.expiry_undo, config.job_slots) = (seconds(1), 0)).await;
    for raw in [None, Some(Span(HOUR))] {
        let keep = Keep { local: Some(Span(HOUR)), raw, ..Keep::default() };
        let (retention, chunk) = (Some(Span(DAY + HOUR)), Span(1_000));
        let spec = TableSpec { keep, retention, chunk, ..TableSpec::clone(&rig.table().await.spec) };
        rig.propose(Op::Table(TABLE, TableOp::Update(spec.into()))).await.unwrap();
        sleep(seconds(180)).await;
    }
    rig.load(6).await;
    sleep(seconds(60)).await;
    let table = rig.table().await;
    assert!(table.timeline.len() == 6 && table.closing.due_before > START - DAY);
    rig.assert_copies(0).await;
}
