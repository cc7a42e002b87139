//! Jobs whose expressions never end. CPU time is made up here, so that a busy machine changes nothing.

use super::*;
use arrow_array::ArrayRef;
use baton_types::{
    Env, Millis, Summary,
    functions::{self, Kernel, WorstCase},
    scan, work_budget,
};
use futures::{StreamExt, future::BoxFuture, stream::FuturesUnordered};
use std::{
    cell::Cell,
    sync::atomic::{AtomicUsize, Ordering::SeqCst},
};

thread_local! {
    static CPU: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// How many calls of [`Endless`] have begun, and how many have ended.
static BEGUN: AtomicUsize = AtomicUsize::new(0);
static ENDED: AtomicUsize = AtomicUsize::new(0);

struct MadeUpCpu;

impl Env for MadeUpCpu {
    fn now(&self) -> Millis {
        SystemEnv.now()
    }

    fn random(&self) -> u64 {
        SystemEnv.random()
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        SystemEnv.spawn(task);
    }

    fn spawn_compute(&self, background: bool, work: Box<dyn FnOnce() + Send>) {
        SystemEnv.spawn_compute(background, work);
    }

    fn thread_cpu(&self) -> Duration {
        CPU.get()
    }
}

struct Endless;

impl Kernel for Endless {
    fn worst_case(&self, _: &[usize]) -> WorstCase {
        WorstCase { nanos: 1, longest: 0 }
    }

    fn may_overrun(&self) -> bool {
        true
    }

    fn apply(&self, _: Vec<ArrayRef>, _: usize) -> Result<ArrayRef, QueryError> {
        BEGUN.fetch_add(1, SeqCst);
        while work_budget::spend(usize::MAX).is_ok() {
            CPU.set(CPU.get() + Duration::from_secs(1));
            std::thread::sleep(Duration::from_millis(1));
        }
        ENDED.fetch_add(1, SeqCst);
        Err(work_budget::Exhausted.into())
    }
}

#[tokio::test]
async fn an_endless_expression_holds_up_no_other_job_and_ends_with_its_own() {
    functions::install(|_| Ok(Box::new(Endless)));
    let mut rig = Rig::new();
    let node = Node { name: "s".into(), role: Role::Server, address: "s".into(), zone: String::new() };
    // With so little memory, writing a file needs all of it.
    let config = Config { job_bytes: 8 << 20, ..Config::new(node, vec!["c".into()]) };
    let (disk, pool, transport) = (Arc::<MemoryStore>::default(), Arc::new(Pool::inline()), Arc::new(Direct(None)));
    rig.server = Direct(Some(Server::start(Arc::new(MadeUpCpu), config, transport, rig.deep.clone(), disk, pool)));
    let (file, kind) = (rig.publish(1).await, ColumnType::Long);
    let arguments = vec![Expr::Column(Column { name: "v".into(), kind })];
    let call = scan::Call::new("endless", arguments, kind, false);
    let endless = Expr::Call(call.into());

    // A summary is given up, and the others of its job are built.
    let cheap = spec().summary_definitions().unwrap().remove(0).unwrap();
    let source = |summary| SectionSource { summary, level: Level::Day, inputs: vec![piece(&file)], rows: ROWS as u64 };
    let sections = vec![source(Summary::groups(Filter::TRUE, vec![endless.clone()], []).into()), source(cheap.clone())];
    let outputs = rig.run_job(Job::Summarise { sections, spans: Interval::new(0, 1).into() }).await.unwrap();
    let baton_types::Content::Summaries(built) = &outputs[0].content else { panic!("it has raw rows") };
    assert_eq!(built.iter().map(|section| section.summary).collect::<Vec<_>>(), [cheap.id()]);

    // A purge is never given up.
    let filter = Filter::IsNull(endless).into();
    let hidden = vec![HiddenRows { interval: Interval::ALL, below: None, filter, blank: Vec::new() }];
    let compact = |piece| rig.run_job(Job::Compact { inputs: vec![piece], cut: Cut::Time });
    let before = BEGUN.load(SeqCst);
    let other = async {
        until(async || BEGUN.load(SeqCst) > before).await;
        assert_eq!(compact(piece(&file)).await.unwrap()[0].rows(), ROWS as u64);
        until(async || BEGUN.load(SeqCst) == before + 2).await;
    };
    tokio::select! {
        ended = compact(SegmentPiece { hidden: hidden.clone(), ..piece(&file) }) => panic!("the purge ended with {ended:?}"),
        () = other => {}
    }
    until(async || ENDED.load(SeqCst) == BEGUN.load(SeqCst)).await;

    // Of many such purges, four run side by side. The others fail, and so give up their slots.
    let purge = |_| compact(SegmentPiece { hidden: hidden.clone(), ..piece(&file) });
    let (mut purges, before) = ((0..6).map(purge).collect::<FuturesUnordered<_>>(), BEGUN.load(SeqCst));
    for _ in 0..2 {
        let ended = tokio::time::timeout(Duration::from_secs(60), purges.next()).await.expect("they all wait");
        assert!(ended.unwrap().unwrap_err().to_string().contains("slow lane is full"));
    }
    tokio::select! {
        ended = purges.next() => panic!("a purge ended with {ended:?}"),
        () = until(async || BEGUN.load(SeqCst) == before + 6 + 4) => {}
    }
    drop(purges);
    until(async || ENDED.load(SeqCst) == BEGUN.load(SeqCst)).await;
}
