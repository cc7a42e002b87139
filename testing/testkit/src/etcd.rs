//! A three-member etcd, from the `etcd` on the path.

use crate::process::{Process, free_port, wait_for};
use serde_json::{Value, json};
use std::{
    io::{Read, Write},
    net::TcpStream,
    path::{Path, PathBuf},
    process::Command,
    time::Duration,
};
use tempfile::TempDir;

const MEMBERS: usize = 3;
/// In base64. As both ends of a range, it stands for all keys.
const ZERO_BYTE: &str = "AA==";

pub struct Etcd {
    members: Vec<Member>,
    certs: Option<PathBuf>,
    dir: TempDir,
}

struct Member {
    client_port: u16,
    peer_port: u16,
    secured_port: u16,
    process: Option<Process>,
}

impl Etcd {
    pub fn start() -> Self {
        Self::start_with(None)
    }

    /// Also listens at [`Self::secured_endpoints`], for clients with a certificate. `certs` is from `baton certs`.
    pub fn start_secured(certs: &Path) -> Self {
        Self::start_with(Some(certs.into()))
    }

    pub fn secured_endpoints(&self) -> Vec<String> {
        self.members.iter().map(|member| format!("127.0.0.1:{}", member.secured_port)).collect()
    }

    fn start_with(certs: Option<PathBuf>) -> Self {
        let members = (0..MEMBERS).map(|_| Member {
            client_port: free_port(),
            peer_port: free_port(),
            secured_port: free_port(),
            process: None,
        });
        let mut etcd = Self { members: members.collect(), certs, dir: TempDir::with_prefix("baton-etcd-").unwrap() };
        (0..MEMBERS).for_each(|member| etcd.restart(member));
        for member in &mut etcd.members {
            member.process.as_mut().unwrap().wait_until(|| is_leader(member.client_port).is_some());
        }
        etcd.leader();
        etcd
    }

    /// `HOST:PORT` of each member.
    pub fn endpoints(&self) -> Vec<String> {
        self.members.iter().map(|member| format!("127.0.0.1:{}", member.client_port)).collect()
    }

    /// Waits until a member says that it leads.
    pub fn leader(&self) -> usize {
        wait_for("etcd's leader", || self.members.iter().position(|member| is_leader(member.client_port) == Some(true)))
    }

    pub fn pid(&self, member: usize) -> u32 {
        self.process(member).pid()
    }

    pub fn kill(&mut self, member: usize) {
        self.members[member].process = None;
    }

    pub fn pause(&self, member: usize) {
        self.process(member).pause();
    }

    pub fn resume(&self, member: usize) {
        self.process(member).signal(libc::SIGCONT);
    }

    /// Kills the member if it runs, and starts it on its old disk. Does not wait for it to catch up.
    pub fn restart(&mut self, member: usize) {
        self.kill(member);
        let url = |port| format!("http://127.0.0.1:{port}");
        let (client, peer) = (url(self.members[member].client_port), url(self.members[member].peer_port));
        let all: Vec<_> = self.members.iter().enumerate().map(|(i, m)| format!("m{i}={}", url(m.peer_port))).collect();
        let name = format!("m{member}");
        let (mut command, mut listen) = (Command::new("etcd"), client.clone());
        if let Some(certs) = &self.certs {
            listen += &format!(",https://127.0.0.1:{}", self.members[member].secured_port);
            for (flag, file) in
                [("--cert-file", "node.pem"), ("--key-file", "node.key"), ("--trusted-ca-file", "ca.pem")]
            {
                command.arg(flag).arg(certs.join(file));
            }
            command.arg("--client-cert-auth");
        }
        command
            .current_dir(&self.dir)
            .env("ETCD_UNSUPPORTED_ARCH", "arm64")
            .args(["--name", &name, "--data-dir", &name, "--initial-cluster", &all.join(",")])
            .args(["--listen-client-urls", &listen, "--advertise-client-urls", &client])
            .args(["--listen-peer-urls", &peer, "--initial-advertise-peer-urls", &peer])
            // The timers that docs/guides/catalog.md advises for machines that often stall, as those that run tests do.
            .args(["--heartbeat-interval=30", "--election-timeout=300", "--pre-vote"]);
        self.members[member].process = Some(Process::start(command, &self.dir.path().join(name + ".log")));
    }

    /// Every key with its value, as of one moment.
    pub fn backup(&self) -> Value {
        self.call("kv/range", json!({"key": ZERO_BYTE, "range_end": ZERO_BYTE}))["kvs"].take()
    }

    /// Replaces all keys with those of a backup, which may be another etcd's.
    pub fn restore(&self, backup: &Value) {
        self.call("kv/deleterange", json!({"key": ZERO_BYTE, "range_end": ZERO_BYTE}));
        for entry in backup.as_array().unwrap() {
            self.call("kv/put", json!({"key": entry["key"], "value": entry["value"]}));
        }
    }

    /// Raises or clears the alarm with which etcd refuses writes when its quota is full.
    pub fn set_full(&self, full: bool) {
        let member = self.call("maintenance/status", json!({}))["header"]["member_id"].take();
        let action = if full { "ACTIVATE" } else { "DEACTIVATE" };
        self.call("maintenance/alarm", json!({"action": action, "memberID": member, "alarm": "NOSPACE"}));
    }

    /// Through the first member's JSON gateway. It is repeated if an election gets in the way.
    fn call(&self, method: &str, body: Value) -> Value {
        let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
        let url = format!("http://{}/v3/{method}", self.endpoints()[0]);
        let reply = wait_for(method, || agent.post(&url).send(body.to_string()).ok()?.body_mut().read_to_string().ok());
        serde_json::from_str(&reply).unwrap()
    }

    fn process(&self, member: usize) -> &Process {
        self.members[member].process.as_ref().expect("the member was killed")
    }
}

/// `None` if the member does not answer.
fn is_leader(port: u16) -> Option<bool> {
    let mut stream = TcpStream::connect(("127.0.0.1", port)).ok()?;
    stream.set_read_timeout(Some(Duration::from_secs(1))).ok()?;
    stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").ok()?;
    let mut metrics = String::new();
    stream.read_to_string(&mut metrics).ok()?;
    Some(metrics.lines().find_map(|line| line.strip_prefix("etcd_server_is_leader "))? == "1")
}
