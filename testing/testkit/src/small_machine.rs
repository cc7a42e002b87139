//! Little memory and a slow disk, for the processes that enter them. It needs root, a loop device and cgroups v1.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    process::Command,
};

/// The disk's read-ahead in sectors: 128 KiB, as Linux has it by default.
const READ_AHEAD_SECTORS: &str = "256";

/// What the machine has. Reads and writes each get the whole of the disk's limits.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct MachineLimits {
    /// For the processes' own memory and their page cache together.
    #[arg(long, default_value_t = 256)]
    pub memory_mb: u64,
    #[arg(long, default_value_t = 4_000)]
    pub disk_mb: u64,
    #[arg(long, default_value_t = 3_000)]
    pub iops: u64,
    #[arg(long, default_value_t = 250)]
    pub mb_per_s: u64,
}

/// A mounted disk, and two cgroups below this process's own. All are removed on drop, if their processes have ended.
pub struct SmallMachine {
    device: String,
    mount: PathBuf,
    cgroups: Vec<PathBuf>,
}

fn run(command: &mut Command) -> String {
    let output = command.output().unwrap_or_else(|error| panic!("cannot run {command:?}: {error}"));
    assert!(output.status.success(), "{command:?} failed: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8_lossy(&output.stdout).trim().into()
}

impl SmallMachine {
    /// The disk is the file `dir/disk.img`, which is kept for the next time, and is mounted at `dir/disk`. Nothing caches it
    /// below its own file system.
    pub fn start(dir: &Path, MachineLimits { memory_mb, disk_mb, iops, mb_per_s }: MachineLimits) -> Self {
        const MB: u64 = 1_000_000;
        let (image, mount) = (dir.join("disk.img"), dir.join("disk"));
        fs::create_dir_all(&mount).unwrap();
        if !image.exists() {
            File::create(&image).and_then(|file| file.set_len(disk_mb << 20)).unwrap();
            run(Command::new("mkfs.ext4").args(["-q", "-b", "4096", "-O", "^has_journal"]).arg(&image));
        }
        let device =
            run(Command::new("losetup").args(["--find", "--nooverlap", "--show", "--direct-io=on"]).arg(&image));
        let mut machine = Self { device, mount, cgroups: Vec::new() };
        run(Command::new("mount").args(["-o", "discard", &machine.device]).arg(&machine.mount));
        run(Command::new("blockdev").args(["--setra", READ_AHEAD_SECTORS, &machine.device]));
        machine.add_cgroup("memory", &[("memory.limit_in_bytes".into(), (memory_mb * MB).to_string())]);
        let number = fs::read_to_string(machine.block_folder().join("dev")).unwrap();
        let limits = ["read", "write"].map(|way| {
            [("iops", iops), ("bps", mb_per_s * MB)].map(|(unit, most)| {
                (format!("blkio.throttle.{way}_{unit}_device"), format!("{} {most}", number.trim()))
            })
        });
        machine.add_cgroup("blkio", limits.as_flattened());
        machine
    }

    fn add_cgroup(&mut self, controller: &str, settings: &[(String, String)]) {
        let all = fs::read_to_string("/proc/self/cgroup").unwrap();
        let own = all.lines().find_map(|line| line.split_once(':')?.1.strip_prefix(controller)?.strip_prefix(':'));
        let own = own.unwrap_or_else(|| panic!("this machine has no {controller} controller of cgroups v1"));
        let folder = PathBuf::from(format!("/sys/fs/cgroup/{controller}{own}/baton-testkit-{}", std::process::id()));
        fs::create_dir(&folder).unwrap_or_else(|error| panic!("cannot make {}: {error}", folder.display()));
        self.cgroups.push(folder.clone());
        settings.iter().for_each(|(name, value)| fs::write(folder.join(name), value).unwrap());
    }

    pub fn mount(&self) -> &Path {
        &self.mount
    }

    /// A process enters by writing its id to `cgroup.procs` in each. The first is that of memory.
    pub fn cgroups(&self) -> &[PathBuf] {
        &self.cgroups
    }

    /// Its `stat` counts the disk's requests and sectors.
    pub fn block_folder(&self) -> PathBuf {
        self.device.replace("/dev/", "/sys/block/").into()
    }
}

impl Drop for SmallMachine {
    fn drop(&mut self) {
        _ = Command::new("umount").arg(&self.mount).status();
        _ = Command::new("losetup").args(["--detach", &self.device]).status();
        for folder in &self.cgroups {
            if let Err(error) = fs::remove_dir(folder) {
                eprintln!("cannot remove {}: {error}", folder.display());
            }
        }
    }
}
