//! What a cluster's directory remembers about it, and the command line of each of its nodes.

use super::{Args, ports::Ports};
use crate::{
    machine::{self, Size},
    node::Storage,
};
use anyhow::{Context, ensure};
use baton_catalog::Role;
use baton_storage::Location;
use serde::{Deserialize, Serialize};
use std::{
    fs,
    io::{ErrorKind, Write},
    path::{Path, PathBuf},
};

const FILE: &str = "layout.json";
const DEFAULT_PORT: u16 = 8888;

/// The content of `layout.json`, from which `baton up` resumes a cluster.
#[derive(Serialize, Deserialize)]
pub struct Layout {
    deep_storage: String,
    etcd: Vec<String>,
    etcd_prefix: String,
    /// The first broker's HTTP port. Zero means a port from `port_blocks`.
    pub port: u16,
    /// The first broker's PostgreSQL port, if one was chosen. Zero turns the protocol off.
    #[serde(default)]
    pg_port: Option<u16>,
    port_blocks: Vec<u16>,
    /// Every node that there has been, in the order that gives them their ports.
    nodes: Vec<(Role, u16)>,
    /// How many of each role are to run.
    counts: Vec<(Role, u16)>,
}

/// An entry of `cluster.json`.
#[derive(Clone, Serialize)]
pub struct Member {
    pub name: String,
    pub role: Role,
    /// The id of the node's latest process, even if that process has ended.
    pub pid: u32,
    pub running: bool,
    pub url: String,
    /// Where other nodes reach it.
    pub address: String,
    pub dir: PathBuf,
    pub log: PathBuf,
    pub argv: Vec<String>,
}

impl Layout {
    pub fn exists(dir: &Path) -> bool {
        dir.join(FILE).exists()
    }

    /// The first broker's `--pg-port`, or `None` for the broker's default. With `--port 0` the protocol is off unless a
    /// port was chosen.
    pub fn pg_port(&self) -> Option<u16> {
        self.pg_port.or((self.port == 0).then_some(0))
    }

    pub fn forget(dir: &Path) {
        _ = fs::remove_file(dir.join(FILE));
    }

    /// Reads the directory's saved layout, or makes a new one, and applies the changes that the flags ask for.
    pub fn resume(dir: &Path, args: &Args) -> anyhow::Result<Self> {
        let deep = match args.storage.deep_storage.clone() {
            Some(Location::Dir(path)) => Some(std::path::absolute(path)?.display().to_string()),
            other => other.map(|location| location.to_string()),
        };
        let (etcd, prefix, path) = (&args.storage.etcd, &args.storage.etcd_prefix, dir.join(FILE));
        let mut layout = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Self {
                deep_storage: deep.clone().unwrap_or("deep".into()),
                etcd: etcd.clone(),
                etcd_prefix: prefix.clone().unwrap_or_else(|| format!("baton-{:08x}", rand::random::<u32>())),
                port: DEFAULT_PORT,
                pg_port: None,
                port_blocks: Vec::new(),
                nodes: Vec::new(),
                counts: vec![
                    (Role::Log, 1),
                    (Role::Coordinator, 1),
                    (Role::Server, 2),
                    (Role::Ingester, 2),
                    (Role::Broker, 1),
                ],
            },
            read => {
                serde_json::from_slice(&read?).with_context(|| format!("{} is damaged; restore it", path.display()))?
            }
        };
        // With another catalog or other storage, the cluster would look empty, or its files like garbage.
        let keep = |flag: &str| {
            format!("{} was made with another {flag}; leave the flag out, or use a new --dir", dir.display())
        };
        let own = layout.deep_storage(dir);
        ensure!(
            deep.is_none_or(|deep| deep.trim_end_matches('/') == own.trim_end_matches('/')),
            keep("--deep-storage")
        );
        ensure!(etcd.is_empty() || !layout.etcd.is_empty(), keep("catalog than --etcd"));
        ensure!(prefix.as_ref().is_none_or(|prefix| *prefix == layout.etcd_prefix), keep("--etcd-prefix"));
        if !etcd.is_empty() {
            layout.etcd = etcd.clone();
        }
        layout.port = args.port.unwrap_or(layout.port);
        layout.pg_port = args.pg_port.or(layout.pg_port);
        for (role, count) in &mut layout.counts {
            *count = args.count(*role).unwrap_or(*count);
            let new: Vec<_> = (0..*count).map(|i| (*role, i)).filter(|node| !layout.nodes.contains(node)).collect();
            layout.nodes.extend(new);
        }
        Ok(layout)
    }

    /// The default is stored as a relative path, so that the directory can be moved or copied.
    pub fn deep_storage(&self, dir: &Path) -> String {
        match self.deep_storage.contains("://") {
            true => self.deep_storage.clone(),
            false => dir.join(&self.deep_storage).display().to_string(),
        }
    }

    pub fn storage(&self, dir: &Path) -> anyhow::Result<Storage> {
        let deep_storage = Some(self.deep_storage(dir).parse().map_err(anyhow::Error::msg)?);
        Ok(Storage { deep_storage, etcd: self.etcd.clone(), etcd_prefix: Some(self.etcd_prefix.clone()) })
    }

    /// Takes the nodes' ports, and saves the layout with them.
    pub fn settle(&mut self, dir: &Path) -> anyhow::Result<Ports> {
        let ports = Ports::hold(2 * self.nodes.len(), &self.port_blocks)?;
        self.port_blocks = ports.blocks();
        // A layout that has not changed is not written again, so that a cluster resumes on a full disk.
        let path = dir.join(FILE);
        if fs::read(&path).ok() != Some(serde_json::to_vec_pretty(self)?) {
            write_json(&path, self)?;
        }
        Ok(ports)
    }

    fn count(&self, role: Role) -> u16 {
        self.counts.iter().find(|it| it.0 == role).map_or(0, |it| it.1)
    }

    /// The names of the brokers and coordinators that have run here, and are no longer to.
    pub fn dropped_replicas(&self) -> impl Iterator<Item = String> {
        let dropped = self.nodes.iter().filter(|(role, i)| role.has_replica() && *i >= self.count(*role));
        dropped.map(|(role, i)| name_of(*role, *i))
    }

    /// Lists the nodes to run, each with its command line. `settings` are the flags that every node gets.
    pub fn members(&self, dir: &Path, ports: &Ports, args: &Args, settings: &[String]) -> anyhow::Result<Vec<Member>> {
        let program = std::env::current_exe()?.display().to_string();
        let nodes = || self.nodes.iter().copied().enumerate().filter(|(_, (role, i))| *i < self.count(*role));
        let address = |slot: usize| format!("127.0.0.1:{}", ports.get(2 * slot));
        let all = |role| nodes().filter(|it| it.1.0 == role).map(|it| address(it.0)).collect::<Vec<_>>().join(",");
        let scheme = if args.settings.security.tls.is_some() { "https" } else { "http" };
        let member = |(slot, (role, i)): (usize, (Role, u16))| {
            let name = name_of(role, i);
            let first_broker = (role, i) == (Role::Broker, 0) && self.port != 0;
            let http = format!("127.0.0.1:{}", if first_broker { self.port } else { ports.get(2 * slot + 1) });
            let (threads, memory) = self.share(role);
            let mut flags = vec![
                ("name", name.clone()),
                ("dir", dir.join(&name).display().to_string()),
                ("listen", address(slot)),
                ("http", http.clone()),
                ("coordinators", all(Role::Coordinator)),
                ("log", all(Role::Log)),
                ("deep-storage", self.deep_storage(dir)),
            ];
            if role == Role::Broker {
                let port = if i == 0 { self.pg_port() } else { Some(0) };
                flags.extend(port.map(|port| ("pg-port", port.to_string())));
            }
            if !self.etcd.is_empty() {
                flags.extend([("etcd", self.etcd.join(",")), ("etcd-prefix", self.etcd_prefix.clone())]);
            }
            flags.extend(args.settings.threads.is_none().then(|| ("threads", threads.to_string())));
            flags.extend(args.settings.memory.is_none().then(|| ("memory", memory.to_string())));
            let mut argv = vec![program.clone(), "node".into(), role.to_string()];
            argv.extend(flags.into_iter().flat_map(|(flag, value)| [format!("--{flag}"), value]));
            argv.extend_from_slice(settings);
            let (log, dir) = (dir.join(format!("logs/{name}.log")), dir.join(&name));
            Member {
                name,
                role,
                pid: 0,
                running: false,
                url: format!("{scheme}://{http}"),
                address: address(slot),
                dir,
                log,
                argv,
            }
        };
        Ok(nodes().map(member).collect())
    }

    /// A node's threads and memory. The roles are seldom busy at once, so each may use all the cores. One of two
    /// servers may too, since a scan's files are rarely spread evenly.
    fn share(&self, role: Role) -> (usize, Size) {
        let (cores, count) = (machine::cores(), |role| usize::from(self.count(role)));
        let threads = (cores * if role == Role::Server { 2 } else { 1 }).div_ceil(count(role)).min(cores);
        let large_nodes = count(Role::Server) + count(Role::Ingester) + count(Role::Broker);
        (threads, Size((machine::memory().0 / 4 * 3 / large_nodes) >> 20 << 20))
    }
}

fn name_of(role: Role, number: u16) -> String {
    format!("{role}-{number}")
}

/// Replaces a JSON file atomically: a reader sees the old file or the new one, even after a loss of power.
pub fn write_json(path: &Path, value: &impl Serialize) -> anyhow::Result<()> {
    let write = || {
        let draft = path.with_extension("tmp");
        let mut file = fs::File::create(&draft)?;
        file.write_all(&serde_json::to_vec_pretty(value)?)?;
        file.sync_all()?;
        fs::rename(draft, path)?;
        path.parent().map_or(Ok(()), |dir| fs::File::open(dir)?.sync_all())
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}
