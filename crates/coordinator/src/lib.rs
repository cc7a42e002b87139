//! The coordinator: the catalog's only writer. It commits, assigns, places and schedules; queries never pass through it.
//!
//! ```text
//! heartbeats ─► members ─► election ─► term ─┬─ partitions   who reads which partition
//!                                            ├─ propose      clients' changes
//!                                            ├─ handoff      seals ──────┐
//!                                            ├─ loads        staged files ├─ copies ─► servers
//!                                            ├─ jobs         outputs ────┘
//!                                            ├─ repair       the moves that placement asks for
//!                                            ├─ cold_scrub   damage to files that no server holds
//!                                            ├─ retention    expiry, tidying, snapshots
//!                                            ├─ rejects      merging files of rejected records
//!                                            └─ garbage      deleting unused files (rule 7 of ARCHITECTURE.md)
//!                                  all of them ─► commit ─► the sequence
//! ```
//!
//! Modules depend one way. `lib` uses `election`, which uses `leadership`, which starts the duties. The duties use `placer`
//! and `term`, and those use `commit` and `context`. `members`, `placement`, `upkeep` and `condemned` decide, and do no I/O.
//!
//! Nothing here but `commit`, `propose`, `witnesses`, `quorum` and `garbage` can break a promise: the catalog checks every op, and a deposed
//! leader cannot append. A term keeps nothing that its successor could not rebuild from the catalog and the heartbeats.

mod caught_up;
mod change_log;
mod cold_scrub;
mod commit;
mod commit_copies;
mod condemned;
mod config;
mod context;
mod copies;
mod cpu_budget;
mod election;
mod etcd_quota;
mod extra_copies;
mod garbage;
mod garbage_file;
mod handoff;
mod health;
mod jobs;
mod leadership;
mod live;
mod loads;
mod long_queries;
mod lost_files;
mod measured_time;
pub mod members;
mod partitions;
pub mod placement;
mod placer;
mod problems;
mod propose;
mod quorum;
mod rejects;
mod repair;
mod retention;
mod sealers;
mod sick_brokers;
mod status;
mod store_pressure;
mod suspects;
mod term;
mod ticks;
mod upgrade;
pub mod upkeep;
mod witnesses;

pub use config::Config;
pub use cpu_budget::BackfillPace;
pub use live::LivePolicy;
pub use placement::Pace;

use async_trait::async_trait;
use baton_catalog::Replica;
use baton_log::Log;
use baton_storage::Store;
use baton_types::{Env, EnvExt};
use baton_wire::{
    CallError, CannotStart, GetCatalog, GetFormat, GetProblems, GetStatus, Handler, Heartbeat, IsInUse, Leader,
    ListLeaders, MarkStorage, Ping, Propose, Report, Request, Save, Transport, WatchTailChanges, WatchTails, answer,
};
use bytes::Bytes;
use condemned::Garbage;
use context::Context;
use leadership::Leadership;
use measured_time::MeasuredTime;
use members::Members;
use parking_lot::Mutex;
use problems::NodeProblems;
use std::sync::Arc;
use tokio::time::Instant;

/// The coordinator role. It stands by until it wins an election, and then runs the duties of a leader.
pub struct Coordinator {
    context: Arc<Context>,
    /// This node's own heartbeats to all coordinators.
    leader: Arc<Leader>,
    /// Set while this coordinator leads.
    leadership: Arc<Mutex<Option<Arc<Leadership>>>>,
}

impl Coordinator {
    /// Starts sending heartbeats, and standing for election. `folder` is the node's own.
    pub fn start(
        env: Arc<dyn Env>,
        config: Config,
        transport: Arc<dyn Transport>,
        replica: Arc<Replica>,
        deep: Arc<dyn Store>,
        folder: Arc<dyn Store>,
        log: Arc<dyn Log>,
    ) -> Arc<Self> {
        let mut coordinators = config.coordinators.clone();
        if !coordinators.contains(&config.node.address) {
            coordinators.push(config.node.address.clone());
        }
        let leader = Leader::start(&env, transport.clone(), coordinators, config.node.clone(), Report::default);
        let members = Mutex::new(Members::new(config.node.name.clone(), config.repair_grace, Instant::now()));
        let garbage = Mutex::new(Garbage::new(config.garbage_grace, Instant::now()));
        let node_problems = Mutex::new(NodeProblems::new(Instant::now()));
        let measured_time = Mutex::new(MeasuredTime::new(Instant::now(), env.uptime()));
        let holders = baton_wire::VersionHolders::start(&env, config.node.clone(), transport.clone(), replica.clone());
        let context = Arc::new(Context {
            env,
            config,
            transport,
            replica,
            holders,
            deep,
            log,
            members,
            garbage,
            node_problems,
            measured_time,
        });
        context.env.start(garbage::delete(context.clone()));
        context.env.start(garbage_file::follow(context.clone(), folder.clone()));
        let this = Arc::new(Self { context, leader, leadership: Arc::default() });
        let (context, leadership) = (this.context.clone(), this.leadership.clone());
        this.context.env.start(async move {
            measured_time::restore(&context, &*folder).await;
            context.env.start(measured_time::follow(context.clone(), folder));
            election::run(context, leadership).await;
        });
        this
    }

    /// Whether this coordinator leads and has indexed the catalog, or stands by with a catalog as new as the leader's epoch.
    pub fn is_ready(&self) -> bool {
        match self.leadership() {
            Ok(leadership) => leadership.placer.is_indexed(),
            Err(_) => self.leader.welcome().is_some_and(|it| it.epoch <= self.context.replica.newest().epoch),
        }
    }

    fn leadership(&self) -> Result<Arc<Leadership>, CallError> {
        self.leadership.lock().clone().filter(|it| !it.term.is_over()).ok_or(CallError::NotLeader)
    }
}

#[async_trait]
impl Handler for Coordinator {
    async fn handle(&self, request: Request) -> Result<Bytes, CallError> {
        match request {
            Request::Ping(_) => answer::<Ping>(()),
            Request::Heartbeat(beat) => {
                upgrade::admit(&beat, &self.context.replica.newest())?;
                let name = beat.node.name.clone();
                let incarnation = beat.incarnation;
                self.context.node_problems.lock().note_heartbeat(&beat.node, incarnation, Instant::now());
                let heard = self.context.members.lock().hear(beat, Instant::now());
                heard.map_err(|error| CallError::Failed(error.to_string()))?;
                answer::<Heartbeat>(self.leadership()?.welcome(&name, incarnation)?)
            }
            Request::WatchTails(watch) => answer::<WatchTails>(self.leadership()?.watch_tails(watch).await?),
            Request::WatchTailChanges(WatchTailChanges(watch)) => {
                answer::<WatchTailChanges>(self.leadership()?.watch_tail_changes(watch).await?)
            }
            Request::ListLeaders(ListLeaders(table)) => answer::<ListLeaders>(self.leadership()?.leaders(table)),
            Request::Save(save) => answer::<Save>(self.leadership()?.save(save).await?),
            Request::CommitTick(tick) => {
                answer::<baton_wire::CommitTick>(ticks::commit(&self.leadership()?.term, tick).await?)
            }
            Request::Propose(proposal) => answer::<Propose>(self.leadership()?.propose(proposal).await?),
            Request::GetStatus(_) => answer::<GetStatus>(self.leadership()?.status().await?),
            Request::GetProblems(_) => answer::<GetProblems>(self.context.cluster_problems()),
            Request::GetFormat(_) => answer::<GetFormat>(upgrade::cluster_format(&self.context).await?),
            Request::CannotStart(CannotStart { node, reason }) => {
                self.context.node_problems.lock().note_refusal(&node, &reason, Instant::now());
                answer::<CannotStart>(())
            }
            Request::MarkStorage(_) => answer::<MarkStorage>(self.context.mark_storage().await?),
            Request::IsInUse(IsInUse(file)) => {
                let head = self.context.replica.head().await.map_err(|error| CallError::Failed(error.to_string()))?;
                let is_in_use = !head.files_among(&[file].into()).is_empty();
                // A server asks this when deep storage lacks a good copy, and files are seldom lost alone.
                if is_in_use {
                    self.context.garbage.lock().next_sweep = Instant::now();
                }
                answer::<IsInUse>(is_in_use)
            }
            Request::GetNewest(request) => request.answer(&self.context.config.node.name, &self.context.replica),
            Request::PassOn(request) => request.answer(&self.context.config.node.name, &self.context.replica),
            Request::GetNewestWhole(request) => request.answer(&self.context.env, &self.context.replica).await,
            Request::GetNewestNote(_) => answer::<baton_wire::GetNewestNote>(self.context.replica.newest_note()),
            Request::GetCatalog(_) => {
                let head = self.context.replica.head().await.map_err(|error| CallError::Failed(error.to_string()))?;
                answer::<GetCatalog>(self.context.env.compute(move || baton_catalog::encode(&*head)).await)
            }
            other => Err(other.misdirected()),
        }
    }
}
