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
//!                                            └─ garbage      rule 7
//!                                  all of them ─► commit ─► the sequence
//! ```
//!
//! Nothing here but `commit`, `propose` and `garbage` can break a promise: the catalog checks every op, and a deposed leader
//! cannot append. A term keeps nothing that its successor could not rebuild from the catalog and the heartbeats.

mod cold_scrub;
mod commit;
mod config;
mod copies;
mod cpu_budget;
mod election;
mod extra_copies;
mod garbage;
mod handoff;
mod jobs;
mod loads;
mod long_queries;
mod lost_files;
pub mod members;
mod mend;
mod partitions;
pub mod placement;
mod problems;
mod propose;
mod rejects;
mod repair;
mod retention;
mod status;
mod term;
mod upgrade;
pub mod upkeep;

pub use config::Config;
pub use cpu_budget::BackfillPace;
pub use placement::Pace;

use async_trait::async_trait;
use baton_catalog::Replica;
use baton_log::Log;
use baton_storage::Store;
use baton_types::{Env, EnvExt};
use baton_wire::{
    CallError, CannotStart, GetFormat, GetProblems, GetStatus, Handler, Heartbeat, Leader, Ping, Propose, Report,
    Request, Save, Transport, WatchTails, answer,
};
use bytes::Bytes;
use garbage::Garbage;
use members::Members;
use parking_lot::Mutex;
use problems::NodeProblems;
use std::sync::Arc;
use term::Term;
use tokio::time::Instant;

/// What a coordinator has, whether or not it leads.
struct Context {
    env: Arc<dyn Env>,
    config: Config,
    transport: Arc<dyn Transport>,
    replica: Arc<Replica>,
    deep: Arc<dyn Store>,
    log: Arc<dyn Log>,
    members: Mutex<Members>,
    /// It outlasts terms, or frequent elections would keep every file for ever.
    garbage: Mutex<Garbage>,
    node_problems: Mutex<NodeProblems>,
}

impl Context {
    fn cluster_problems(&self) -> Vec<String> {
        let mut problems = Vec::from_iter(self.replica.problem());
        problems.extend(self.deep.problems());
        problems.extend(self.node_problems.lock().describe(Instant::now()));
        problems
    }
}

pub struct Coordinator {
    context: Arc<Context>,
    leader: Arc<Leader>,
    term: Mutex<Option<Arc<Term>>>,
}

impl Coordinator {
    pub fn start(
        env: Arc<dyn Env>,
        config: Config,
        transport: Arc<dyn Transport>,
        replica: Arc<Replica>,
        deep: Arc<dyn Store>,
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
        let context = Arc::new(Context { env, config, transport, replica, deep, log, members, garbage, node_problems });
        context.env.start(garbage::delete(context.clone()));
        let this = Arc::new(Self { context, leader, term: Mutex::default() });
        this.context.env.start(election::run(this.clone()));
        this
    }

    /// It leads and has indexed the catalog, or it stands by with a catalog as new as the leader's epoch.
    pub fn is_ready(&self) -> bool {
        match self.term() {
            Ok(term) => term.is_placing(),
            Err(_) => self.leader.welcome().is_some_and(|it| it.epoch <= self.context.replica.newest().epoch),
        }
    }

    fn term(&self) -> Result<Arc<Term>, CallError> {
        self.term.lock().clone().filter(|term| !term.is_over()).ok_or(CallError::NotLeader)
    }
}

#[async_trait]
impl Handler for Coordinator {
    async fn handle(&self, request: Request) -> Result<Bytes, CallError> {
        match request {
            Request::Ping(_) => answer::<Ping>(()),
            Request::Heartbeat(beat) => {
                upgrade::admit(&beat, &self.context.replica.newest())?;
                let (name, incarnation) = (beat.node.name.clone(), beat.incarnation);
                self.context.node_problems.lock().note_heartbeat(&beat.node, incarnation, Instant::now());
                self.context.members.lock().hear(beat, Instant::now()).map_err(CallError::Failed)?;
                answer::<Heartbeat>(self.term()?.welcome(&name, incarnation)?)
            }
            Request::WatchTails(watch) => answer::<WatchTails>(partitions::watch(&*self.term()?, watch).await?),
            Request::Save(save) => answer::<Save>(self.term()?.save(save).await?),
            Request::Propose(proposal) => answer::<Propose>(propose::run(self.term()?, proposal).await?),
            Request::GetStatus(_) => answer::<GetStatus>(status::gather(&*self.term()?).await?),
            Request::GetProblems(_) => answer::<GetProblems>(self.context.cluster_problems()),
            Request::GetFormat(_) => answer::<GetFormat>(upgrade::cluster_format(&self.context.replica).await?),
            Request::CannotStart(CannotStart { node, reason }) => {
                self.context.node_problems.lock().note_refusal(&node, &reason, Instant::now());
                answer::<CannotStart>(())
            }
            other => Err(other.misdirected()),
        }
    }
}
