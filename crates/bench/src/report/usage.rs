//! CPU time and memory of the nodes on this machine, from Linux's /proc. Elsewhere they are left out.

use std::{collections::BTreeMap, time::Instant};

const DRIVER: &str = "driver";
/// The unit of CPU time in /proc, on every architecture.
const TICKS_PER_SECOND: f64 = 100.0;

#[derive(Clone)]
pub struct Usage {
    at: Instant,
    /// Each process's role and CPU seconds. One that has died keeps its last reading.
    processes: BTreeMap<u32, (String, f64)>,
    pub anonymous_mib: BTreeMap<String, u64>,
}

impl Default for Usage {
    fn default() -> Self {
        Self { at: Instant::now(), processes: BTreeMap::new(), anonymous_mib: BTreeMap::new() }
    }
}

impl Usage {
    /// Takes a new reading of this process, and of the nodes with those pids and names.
    pub fn read(&mut self, nodes: Vec<(u32, String)>) {
        self.at = Instant::now();
        self.anonymous_mib.clear();
        self.processes.extend(cpu_s(std::process::id()).map(|cpu| (std::process::id(), (DRIVER.to_owned(), cpu))));
        for (pid, name) in nodes {
            let Some((cpu, memory)) = cpu_s(pid).zip(anonymous_kib(pid)) else { continue };
            self.processes.insert(pid, (role(pid), cpu));
            self.anonymous_mib.insert(name, memory / 1024);
        }
    }

    pub fn cluster_cpu_s(&self) -> f64 {
        self.processes.values().filter(|(role, _)| role != DRIVER).map(|(_, cpu)| cpu).sum()
    }

    pub fn cores_since(&self, before: &Self) -> BTreeMap<String, f64> {
        let mut cores = BTreeMap::new();
        for (pid, (role, cpu)) in &self.processes {
            let spent = cpu - before.processes.get(pid).map_or(0.0, |(_, cpu)| *cpu);
            *cores.entry(role.clone()).or_default() += spent / (self.at - before.at).as_secs_f64();
        }
        cores.values_mut().for_each(|cores: &mut f64| *cores = (*cores * 1e3).round() / 1e3);
        cores
    }
}

fn proc(pid: u32, file: &str) -> Option<String> {
    std::fs::read_to_string(format!("/proc/{pid}/{file}")).ok()
}

fn cpu_s(pid: u32) -> Option<f64> {
    let stat = proc(pid, "stat")?;
    let user_and_system = stat.rsplit_once(") ")?.1.split(' ').skip(11).take(2);
    Some(user_and_system.map(|ticks| ticks.parse::<f64>().ok()).sum::<Option<f64>>()? / TICKS_PER_SECOND)
}

fn anonymous_kib(pid: u32) -> Option<u64> {
    proc(pid, "status")?.split_once("RssAnon:")?.1.split_whitespace().next()?.parse().ok()
}

/// The word after `node` on the process's command line.
fn role(pid: u32) -> String {
    let command = proc(pid, "cmdline").unwrap_or_default();
    command.split('\0').skip_while(|word| *word != "node").nth(1).unwrap_or("other").to_owned()
}
