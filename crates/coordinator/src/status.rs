//! Gathers the cluster's status for operators. Its cost grows with the number of nodes and partitions, not of segments.

use crate::{
    caught_up::CaughtUp,
    cold_scrub,
    jobs::Scheduler,
    members::{Liveness, Member},
    placement::Holding,
    placer::Placer,
    retention,
};
use baton_catalog::{Role, Table};
use baton_wire::{CallError, Ingestion, NodeState, NodeStatus, PartitionReport, Status, TableStatus};

const FULL: &str = "it holds all that its --disk-capacity allows, and is given no more files; add servers or disk, or \
                    shorten a table's keep.local";
const STUCK_DRAIN: &str = "its drain cannot end, since the servers that could take its segments are full or away; add \
                           servers or disk, bring those back, or run `baton node undrain`";
const NO_SUCCESSOR: &str =
    "its drain cannot end, since no other ingester can take its partitions; start one, or run `baton node undrain`";
const DRAINED_UNSEEN: &str =
    "it is down, and its disk may still have rows; wipe its --dir, and run `baton node forget`";
const UNREACHABLE: &str =
    "its heartbeats arrive, but the leading coordinator cannot reach it; check its --advertise and the firewalls";

pub(crate) async fn gather(placer: &Placer, scheduler: &Scheduler, caught_up: &CaughtUp) -> Result<Status, CallError> {
    let term = &placer.term;
    placer.until_indexed().await?;
    let servers = term.members(Role::Server);
    let has_free_ingester = term.members(Role::Ingester).iter().any(Member::is_available);
    let mut placement = placer.placement();
    placement.set_servers(&servers);
    let catalog = placement.catalog().clone();
    let members = term.members.lock();
    let jobs = scheduler.jobs.lock();

    let node = |member: Member| {
        let holding = placement.holding(member.id);
        let mut tails = catalog.tables.values().flat_map(|table| &table.tails);
        // An earlier release may have let the log be drained, which never ends.
        let is_empty = member.node.role != Role::Log
            && holding.is_empty
            && !tails.any(|it| [it.leader, it.follower].contains(&Some(member.id)));
        // The disk of a server that is stopped too early would keep rows which are erased later.
        let is_emptying = member.node.role == Role::Server
            && matches!(member.liveness, Liveness::Up | Liveness::Awaited)
            && !holding.has_empty_disk;
        let holds_data = matches!(member.node.role, Role::Server | Role::Ingester);
        let state = match member.liveness {
            _ if member.draining && is_empty && !is_emptying => NodeState::Drained,
            Liveness::Lost => NodeState::Lost,
            Liveness::Away | Liveness::Awaited => NodeState::Away,
            Liveness::Up if member.draining => NodeState::Draining,
            Liveness::Up if holds_data && !caught_up.has(member.id, member.incarnation) => NodeState::CatchingUp,
            Liveness::Up => NodeState::Up,
        };
        let problem = members.beat(&member.node.name).and_then(|beat| beat.report.problem.clone());
        let problem = problem.or_else(|| placement.is_drain_stuck(member.id).then(|| STUCK_DRAIN.into()));
        let illness = term.health.lock().brokers.illness(&member.node.name).filter(|_| state == NodeState::Up);
        let problem = problem.or_else(|| illness.map(|illness| illness.problem().into()));
        let lacks_successor = state == NodeState::Draining && member.node.role == Role::Ingester && !has_free_ingester;
        let problem = problem.or_else(|| lacks_successor.then(|| NO_SUCCESSOR.into()));
        let problem = problem.or_else(|| placement.is_full(member.id).then(|| FULL.into()));
        let is_unreachable = member.liveness == Liveness::Lost && members.beat(&member.node.name).is_some();
        let problem = problem.or_else(|| is_unreachable.then(|| UNREACHABLE.into()));
        let may_have_files = state == NodeState::Drained && member.node.role == Role::Server && !holding.has_empty_disk;
        let problem = problem.or_else(|| may_have_files.then(|| DRAINED_UNSEEN.into()));
        let Holding { segments, bytes, .. } = holding;
        let build = members.beat(&member.node.name).map(|beat| beat.build.clone());
        let restarted = term.node_problems.lock().restarted(&member.node.name);
        let restarted = restarted.filter(|_| catalog.format >= baton_types::Format::V0_5);
        let restarted = restarted.map(|it| term.env.now() - it.elapsed().as_millis() as baton_types::Millis);
        NodeStatus { id: member.id, node: (*member.node).clone(), state, segments, bytes, problem, build, restarted }
    };
    let nodes = catalog.nodes.keys().filter_map(|id| members.member(&catalog, *id)).map(node).collect();

    let table = |table: &Table| {
        let partitions = table.partitions().map(|(partition, tail)| {
            let leader = tail.leader.and_then(|id| members.beat(&catalog.nodes.get(&id)?.name));
            let mut reports = leader.iter().flat_map(|beat| &beat.report.partitions);
            let mut report =
                reports.find(|it| (it.table, it.partition) == (table.id, partition)).cloned().unwrap_or_else(|| {
                    let state = Ingestion::Slowed("no ingester reads it at the moment".into());
                    PartitionReport {
                        table: table.id,
                        partition,
                        held: tail.saved,
                        lag: None,
                        state,
                        lost: Vec::new(),
                        problem: None,
                        unread_fields: Default::default(),
                    }
                });
            // The catalog says whether it has stopped. A report can be older, and there may be none.
            if let Some(stopped) = Ingestion::stopped(tail) {
                report.state = stopped;
                report.lag = None;
            } else if matches!(report.state, Ingestion::Stopped { .. }) {
                report.state = Ingestion::Following;
            }
            report
        });
        let partitions: Vec<_> = partitions.collect();
        let of_partition =
            partitions.iter().find_map(|it| Some(format!("partition {}: {}", it.partition, it.problem.as_ref()?)));
        let of_producers = table.dedupe_problems(term.env.now());
        let problems = term.problems.lock();
        let unreadable = cold_scrub::problem(table);
        let problems: Vec<_> = problems
            .iter()
            .filter(|((id, _), _)| *id == table.id)
            .map(|(_, it)| &**it)
            .chain(jobs.problems(table.id))
            .chain(unreadable.as_deref())
            .chain(of_partition.iter().chain(&of_producers).map(String::as_str))
            .collect();
        TableStatus {
            id: table.id,
            under_replicated: placement.under_replicated(table.id),
            jobs_due: jobs.due(table.id),
            partitions,
            problem: (!problems.is_empty()).then(|| problems.join("; ")),
        }
    };
    let tables = catalog.tables.values().map(|it| table(it)).collect();

    let is_quiet = |table: &Table| {
        table.loads.is_empty()
            && (term.config.job_slots == 0 || jobs.is_settled(table))
            && table.tails.iter().all(|tail| tail.cut == tail.sealed && tail.stop.is_none())
            && !retention::is_expiry_due(table, term.config.expiry_undo)
    };
    let is_deleting_last_files = |server: &Member| {
        let holding = placement.holding(server.id);
        server.draining && server.liveness == Liveness::Up && holding.is_empty && !holding.has_empty_disk
    };
    let settled = placement.is_settled()
        && !servers.iter().any(is_deleting_last_files)
        && catalog.tables.values().all(|it| is_quiet(it));
    Ok(Status {
        version: catalog.version,
        nodes,
        tables,
        jobs: jobs.statuses(),
        server_threads: servers.iter().filter(|it| it.liveness == Liveness::Up).map(|it| it.threads).sum(),
        settled,
        problems: term
            .cluster_problems()
            .into_iter()
            .chain(term.sweep_problem.lock().clone())
            .chain(term.etcd_problem.lock().clone())
            .chain(crate::witnesses::problem(term))
            .chain(crate::quorum::problem(term))
            .collect(),
    })
}
