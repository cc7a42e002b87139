//! What tests need from Maven and PyPI, fetched once into `~/.cache/baton`.

use crate::process::Process;
use std::{
    env,
    fs::{self, File},
    path::{Path, PathBuf},
    process::Command,
};

/// The folder `made`, which `fetch` fills from `list` in `file`: on first use, and again when the list changes.
fn once(name: &str, made: &str, file: &str, list: &str, fetch: impl FnOnce(&Path)) -> PathBuf {
    let cache = env::var_os("XDG_CACHE_HOME").map_or_else(|| env::home_dir().unwrap().join(".cache"), PathBuf::from);
    let dir = cache.join("baton").join(name);
    let extension = Path::new(file).extension().unwrap();
    let (files, fetched) = (dir.join(made), dir.join("fetched").with_extension(extension));
    fs::create_dir_all(&dir).unwrap();
    let other_tests = File::create(dir.join("lock")).unwrap();
    other_tests.lock().unwrap();
    if fs::read_to_string(&fetched).ok().as_deref() != Some(list) {
        let _ = fs::remove_dir_all(&files);
        fs::write(dir.join(file), list).unwrap();
        fetch(&dir);
        fs::write(fetched, list).unwrap();
    }
    files
}

fn run(dir: &Path, program: impl AsRef<std::ffi::OsStr>, arguments: &str) {
    let mut command = Command::new(program);
    command.current_dir(dir).args(arguments.split(' '));
    Process::start(command, &dir.join("install.log")).run_to_end();
}

/// A directory with the jars that `pom` depends on.
pub fn jars(name: &str, pom: &str) -> PathBuf {
    let copy = "org.apache.maven.plugins:maven-dependency-plugin:3.11.0:copy-dependencies";
    let arguments = format!("--batch-mode -DincludeScope=runtime -DoutputDirectory=jars {copy}");
    once(name, "jars", "pom.xml", pom, |dir| run(dir, "mvn", &arguments))
}

/// A Python that has these packages.
pub fn python(name: &str, requirements: &str) -> PathBuf {
    let venv = once(name, "venv", "requirements.txt", requirements, |dir| {
        run(dir, "python3", "-m venv venv");
        run(dir, dir.join("venv/bin/python"), "-m pip install --requirement requirements.txt");
    });
    venv.join("bin/python")
}
