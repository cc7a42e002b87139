//! A cluster of real processes under `baton up`, on free ports and in a directory of its own.

use crate::{
    Proxy,
    process::{Process, TIMEOUT, wait_for},
};
use serde_json::Value;
use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    process::Command,
};
use tempfile::TempDir;

pub struct Cluster {
    binary: PathBuf,
    flags: Vec<String>,
    variables: Vec<(String, String)>,
    up: Option<Process>,
    /// The nodes that [`Self::start_node`] started.
    own: BTreeMap<String, Process>,
    url: String,
    agent: ureq::Agent,
    /// Last, so that it is removed after the processes have ended.
    dir: TempDir,
}

impl Cluster {
    /// Returns once it answers queries. `flags` go to `baton up`.
    pub fn start(binary: impl AsRef<Path>, flags: &[&str]) -> Self {
        Self::start_with(binary, flags, Vec::new())
    }

    /// Every node also gets these environment variables.
    pub fn start_with(binary: impl AsRef<Path>, flags: &[&str], variables: Vec<(String, String)>) -> Self {
        let agent = ureq::Agent::config_builder().http_status_as_error(false).proxy(None);
        let mut cluster = Self {
            binary: binary.as_ref().into(),
            flags: flags.iter().map(|&flag| flag.into()).collect(),
            variables,
            up: None,
            own: BTreeMap::new(),
            url: String::new(),
            agent: agent.timeout_global(Some(TIMEOUT)).max_idle_connections(0).build().into(),
            dir: TempDir::new().unwrap(),
        };
        cluster.restart();
        cluster
    }

    /// Kills whatever still runs, and runs `up` again on the same directory.
    pub fn restart(&mut self) {
        self.kill_all();
        let (file, mut up) = (self.dir().join("cluster.json"), Command::new(&self.binary));
        _ = fs::remove_file(&file);
        up.args(["up", "--port", "0", "--dir"]).arg(self.dir()).args(&self.flags).envs(self.variables.clone());
        // Tests run side by side, and each node would otherwise start threads for every core.
        up.env("BATON_THREADS", "2");
        self.up.insert(Process::start(up, &self.dir().join("up.log"))).wait_until(|| file.exists());
        self.url = self.node("broker-0")["url"].as_str().unwrap().into();
    }

    /// As [`Self::restart`], with these environment variables in the place of the earlier ones.
    pub fn restart_with(&mut self, variables: &[(&str, &str)]) {
        self.variables = variables.iter().map(|&(name, value)| (name.into(), value.into())).collect();
        self.restart();
    }

    /// SIGKILL for `up`, which its nodes do not outlive.
    pub fn kill_all(&mut self) {
        (self.up, self.own) = (None, BTreeMap::new());
    }

    /// SIGTERM for `up`, which must then end well.
    pub fn stop(&mut self) {
        let up = self.up.take().unwrap();
        up.signal(libc::SIGTERM);
        up.run_to_end();
    }

    pub fn dir(&self) -> &Path {
        self.dir.path()
    }

    /// Of the first broker.
    pub fn url(&self) -> &str {
        &self.url
    }

    /// As `cluster.json` has them now.
    pub fn nodes(&self) -> Vec<Value> {
        let mut file: Value = serde_json::from_slice(&fs::read(self.dir().join("cluster.json")).unwrap()).unwrap();
        serde_json::from_value(file["nodes"].take()).unwrap()
    }

    pub fn node(&self, name: &str) -> Value {
        self.nodes().into_iter().find(|node| node["name"] == name).unwrap_or_else(|| panic!("no node {name}"))
    }

    /// After a signal that ends the node, returns when `up` has noticed.
    pub fn signal(&mut self, name: &str, signal: i32) {
        let ends = [libc::SIGKILL, libc::SIGTERM].contains(&signal);
        if let Some(own) = self.own.get(name) {
            return if signal == libc::SIGSTOP { own.pause() } else { own.signal(signal) };
        }
        let node = self.node(name);
        assert_eq!(node["running"], true, "{name} is not running");
        let pid = node["pid"].as_i64().unwrap() as i32;
        // SAFETY: takes plain integers.
        unsafe { libc::kill(pid, signal) };
        if signal == libc::SIGSTOP {
            wait_for("a node to pause", || is_paused(pid).then_some(()));
        }
        wait_for("a node to end", || (!ends || self.node(name) != node).then_some(()));
    }

    /// Starts a node by its `argv`, under `--no-restart`, and returns when it is ready.
    pub fn start_node(&mut self, name: &str) {
        self.start_node_with(name, &[]);
    }

    /// Stops a node, under `--no-restart`, and starts it again so that the others reach it through the proxy.
    pub fn put_behind_proxy(&mut self, name: &str) -> Proxy {
        let node = self.node(name);
        let proxy = Proxy::start(([127, 0, 0, 1], 0).into(), node["address"].as_str().unwrap());
        self.signal(name, libc::SIGKILL);
        self.start_node_with(name, &[format!("--advertise={}", proxy.address())]);
        proxy
    }

    fn start_node_with(&mut self, name: &str, flags: &[String]) {
        self.own.remove(name);
        let node = self.node(name);
        let mut command = self.node_command(name, &[]);
        command.args(flags);
        let mut process = Process::start(command, node["log"].as_str().unwrap().as_ref());
        let ready = format!("{}/ready", node["url"].as_str().unwrap());
        process.wait_until(|| self.agent.get(&ready).call().is_ok_and(|reply| reply.status() == 200));
        self.own.insert(name.into(), process);
    }

    /// A node's command line, with other values for some of its flags.
    pub fn node_command(&self, name: &str, changes: &[(&str, &str)]) -> Command {
        let mut argv: Vec<String> = serde_json::from_value(self.node(name)["argv"].take()).unwrap();
        for (flag, value) in changes {
            let position = argv.iter().position(|word| word == flag).unwrap_or_else(|| panic!("{name} has no {flag}"));
            argv[position + 1] = (*value).into();
        }
        let mut command = Command::new(&argv[0]);
        command.args(&argv[1..]).envs(self.variables.clone());
        command
    }

    /// `baton`, talking to this cluster.
    pub fn command(&self) -> Command {
        let mut command = Command::new(&self.binary);
        command.env("BATON_URL", &self.url);
        command
    }

    /// The status and the body. `target` is a path on the first broker, or a URL.
    pub fn request(&self, method: &str, target: &str, headers: &[(&str, &str)], body: &[u8]) -> (u16, String) {
        let url = if target.starts_with('/') { format!("{}{target}", self.url) } else { target.into() };
        let request = ureq::http::Request::builder().method(method).uri(url);
        let request = headers.iter().fold(request, |request, (name, value)| request.header(*name, *value));
        let mut reply = self.agent.run(request.body(body).unwrap()).unwrap();
        (reply.status().as_u16(), reply.body_mut().with_config().read_to_string().unwrap())
    }

    pub fn get(&self, target: &str) -> (u16, Value) {
        json(self.request("GET", target, &[], b""))
    }

    pub fn post(&self, target: &str, body: &str) -> (u16, Value) {
        json(self.request("POST", target, &[], body.as_bytes()))
    }

    /// One header of the reply, from the first broker.
    pub fn header_of_post(&self, path: &str, body: &str, name: &str) -> Option<String> {
        let reply = self.agent.post(format!("{}{path}", self.url)).send(body).unwrap();
        reply.headers().get(name).map(|value| value.to_str().unwrap().to_owned())
    }
}

/// What is not JSON becomes a string.
fn json((status, body): (u16, String)) -> (u16, Value) {
    (status, serde_json::from_str(&body).unwrap_or(body.into()))
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            for log in fs::read_dir(self.dir().join("logs")).into_iter().flatten().flatten() {
                let text = fs::read_to_string(log.path()).unwrap_or_default();
                let last: Vec<_> = text.lines().rev().filter(|line| !line.contains("INFO")).take(10).collect();
                last.iter().rev().for_each(|line| eprintln!("{}: {line}", log.file_name().display()));
            }
        }
        self.kill_all();
    }
}

/// Whether every thread has stopped. On a busy machine, some run on for a while after the signal is sent.
fn is_paused(pid: i32) -> bool {
    let threads = std::fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let mut statuses = threads.filter_map(|thread| std::fs::read_to_string(thread.path().join("status")).ok());
    statuses.all(|status| status.contains("State:\tT"))
}
