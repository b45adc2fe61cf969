//! Each test runs itself again as the process that is to end.

use rustix::process::{Pid, Signal, kill_process};
use std::{
    env,
    io::{BufRead, BufReader, Write},
    net::Ipv4Addr,
    process::{Child, Command, Stdio},
    thread,
};

const CHILD: &str = "LATTICE_TEST_CHILD";

/// Starts a process whose node's thread runs `work`, and waits until it does.
fn spawn(test: &str, stderr: Stdio, work: fn()) -> Child {
    if env::var_os(CHILD).is_some() {
        _ = lattice_process::run((Ipv4Addr::LOCALHOST, 0).into(), async || {
            println!("begun");
            work();
            unreachable!("the work never ends")
        });
    }
    let mut command = Command::new(env::current_exe().unwrap());
    command.args(["--exact", test, "--nocapture"]).env(CHILD, "1");
    let mut child = command.stdout(Stdio::piped()).stderr(stderr).spawn().unwrap();
    let mut lines = BufReader::new(child.stdout.as_mut().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().ends_with("begun")));
    child
}

#[test]
fn sigterm_ends_a_process_whose_node_is_stuck() {
    let stuck = || loop {
        thread::park();
    };
    let mut child = spawn("sigterm_ends_a_process_whose_node_is_stuck", Stdio::null(), stuck);
    kill_process(Pid::from_child(&child), Signal::TERM).unwrap();
    assert_eq!(child.wait().unwrap().code(), Some(0));
}

#[test]
fn a_panic_ends_a_process_whose_log_is_stuck() {
    let panic = || {
        lattice_process::LogWriter.write_all(&vec![b'.'; 1 << 21]).unwrap();
        panic!("on purpose")
    };
    let mut child = spawn("a_panic_ends_a_process_whose_log_is_stuck", Stdio::piped(), panic);
    assert_eq!(child.wait().unwrap().code(), Some(101));
}
