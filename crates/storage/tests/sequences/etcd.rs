use super::*;
use baton_testkit::Etcd;
use tokio::task::spawn_blocking;

async fn connect(endpoints: &[String]) -> Arc<dyn Sequence> {
    Arc::new(insist(async || EtcdSequence::connect(endpoints, "/baton").await).await)
}

#[tokio::test(flavor = "multi_thread")]
async fn keeps_the_common_promises() {
    let etcd = Etcd::start();
    common_promises(async || connect(&etcd.endpoints()).await).await;
    let other = insist(async || EtcdSequence::connect(&etcd.endpoints(), "/baton2").await).await;
    assert_eq!(insist(async || other.read(Version(1)).await).await, at_head([]));
}

/// With `--nocapture` it prints how long each fault held up a read and an append.
#[tokio::test(flavor = "multi_thread")]
async fn losing_members_loses_nothing() {
    let etcd = Arc::new(Mutex::new(Etcd::start()));
    let (endpoints, history) = (etcd.lock().endpoints(), History::default());
    let act = async |action: fn(&mut Etcd, usize), member: usize| {
        let etcd = etcd.clone();
        spawn_blocking(move || action(&mut etcd.lock(), member % 3)).await.unwrap();
    };
    let faults = async {
        for (pause, leads) in [(false, false), (true, false), (false, true), (true, true)] {
            history.grows_by(100).await;
            let etcd = etcd.clone();
            let member = spawn_blocking(move || etcd.lock().leader()).await.unwrap() + usize::from(!leads);
            history.take_slowest();
            act(if pause { |etcd, member| etcd.pause(member) } else { Etcd::kill }, member).await;
            history.grows_by(200).await;
            println!("pause {pause}, leader {leads}: slowest read and append {:?}", history.take_slowest());
            act(if pause { |etcd, member| etcd.resume(member) } else { Etcd::restart }, member).await;
            // Until it answers, the next fault would be the second at once.
            connect(&endpoints[member % 3..][..1]).await;
        }
        for action in [Etcd::kill, Etcd::restart] {
            join_all((0..3).map(|member| act(action, member))).await;
        }
        history.grows_by(50).await;
    };
    history.run(join_all((0..4).map(|_| connect(&endpoints))).await, faults).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_minority_does_not_answer() {
    let etcd = Etcd::start();
    let (sequence, leader) = (connect(&etcd.endpoints()).await, etcd.leader());
    [1, 2].iter().for_each(|other| etcd.pause((leader + other) % 3));
    assert!(sequence.read(Version(1)).await.is_err());
}

impl History {
    fn take_slowest(&self) -> [Duration; 2] {
        let known = &mut *self.known.lock();
        [&mut known.slowest_read, &mut known.slowest_append].map(std::mem::take)
    }
}
