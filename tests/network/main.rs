//! `lattice run` on networks of real processes, each small enough for two cores.

mod data;
mod faults;
mod hosts;
mod input;
mod lines;
mod machines;
mod outages;
mod pipes;
mod small;
mod stopping;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    process::{Child, Command},
    thread::sleep,
    time::{Duration, Instant},
};

/// Only so that a hang fails the test.
const HANG: Duration = Duration::from_secs(300);

fn lattice() -> Command {
    Command::new(env!("CARGO_BIN_EXE_lattice"))
}

fn wait_for<T>(what: &str, mut probe: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + HANG;
    loop {
        if let Some(found) = probe() {
            return found;
        }
        assert!(Instant::now() < deadline, "still waiting for {what}");
        sleep(Duration::from_millis(50));
    }
}

/// A process's state letter, or `None` once it has ended.
fn state_of(pid: u64) -> Option<char> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    stat.rsplit_once(") ")?.1.chars().next().filter(|state| !matches!(state, 'Z' | 'X'))
}

/// Its first thread can end before the others, which then still hold its sockets.
fn has_ended(pid: u64) -> bool {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let mut ids = threads.filter_map(|thread| thread.file_name().to_str()?.parse().ok());
    ids.all(|id| state_of(id).is_none())
}

/// A `lattice run` in the background. Dropping it kills it.
struct Run {
    supervisor: Child,
    out: PathBuf,
}

impl Run {
    fn start(scenario: impl AsRef<Path>, out: &Path, options: &[&str]) -> Self {
        let mut command = lattice();
        command.arg("run").arg(scenario.as_ref()).args(["--cpu-share", "0.01", "--out"]).arg(out);
        command.stdout(File::create(out.with_extension("stdout")).unwrap());
        command.stderr(File::create(out.with_extension("stderr")).unwrap());
        Self { supervisor: command.args(options).spawn().unwrap(), out: out.to_owned() }
    }

    fn printed(&self, stream: &str) -> String {
        fs::read_to_string(self.out.with_extension(stream)).unwrap()
    }

    /// Waits until the file is there and passes the test.
    fn await_file(&mut self, name: &str, test: impl Fn(&str) -> bool) -> String {
        wait_for(name, || {
            assert_eq!(self.supervisor.try_wait().unwrap(), None, "{}", self.printed("stderr"));
            fs::read_to_string(self.out.join(name)).ok().filter(|text| test(text))
        })
    }

    fn json(&self, name: &str) -> Value {
        serde_json::from_str(&fs::read_to_string(self.out.join(name)).unwrap()).unwrap()
    }

    fn lines(&self, name: &str) -> Vec<Value> {
        let text = fs::read_to_string(self.out.join(name)).unwrap();
        text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    fn pids(&self) -> Vec<u64> {
        let cluster = self.json("cluster.json");
        cluster["nodes"]
            .as_array()
            .unwrap()
            .iter()
            .filter_map(|node| node["pid"].as_u64())
            .collect()
    }

    fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.supervisor), signal).unwrap();
    }

    fn exit_code(&mut self) -> Option<i32> {
        wait_for("the run's end", || self.supervisor.try_wait().unwrap()).code()
    }

    fn expect_exit(&mut self, code: Option<i32>) {
        assert_eq!(self.exit_code(), code, "{}{}", self.printed("stderr"), self.printed("stdout"));
    }

    /// Kills the supervisor, and waits for its validators to follow it.
    fn kill(mut self) {
        let pids = self.pids();
        self.signal(Signal::KILL);
        self.expect_exit(None);
        wait_for("the validators' end", || pids.iter().all(|&pid| has_ended(pid)).then_some(()));
    }
}

impl Drop for Run {
    fn drop(&mut self) {
        _ = self.supervisor.kill();
        _ = self.supervisor.wait();
    }
}

/// Writes a scenario with two shards that make a block every two seconds.
fn scenario(folder: &Path, validators: u16, rest: &str) -> PathBuf {
    let network = "shards = 2, slot = \"2s\", backers = 1, checkers = 2";
    let text = format!(
        "network = {{ validators = {validators}, {network} }}\ntraffic.work = \"150ms\"\n{rest}"
    );
    let path = folder.join("scenario.toml");
    fs::write(&path, text).unwrap();
    path
}
