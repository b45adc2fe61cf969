//! Starts the real processes of all these tests.

use crate::{Folder, LATTICE};
use std::{
    ffi::OsStr,
    fs::File,
    io::{BufRead, BufReader},
    net::Ipv4Addr,
    process::{Child, Command, Stdio},
};

/// It is killed when this is dropped, so a test that fails leaves none behind.
pub struct Running(pub Child);

impl Running {
    pub fn of(command: &mut Command) -> Self {
        Self(command.spawn().unwrap())
    }

    /// For [`Self::first_line_with`].
    pub fn overheard(command: &mut Command) -> Self {
        Self::of(command.stderr(Stdio::piped()))
    }

    /// `None` if its log ends first.
    pub fn first_line_with(&mut self, text: &str) -> Option<String> {
        let log = BufReader::new(self.0.stderr.take().unwrap());
        log.lines().map(Result::unwrap).find(|line| line.contains(text))
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// No other test uses it, so its ports are free.
pub fn own_loopback() -> Ipv4Addr {
    Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), rand::random_range(1..255))
}

impl Folder {
    /// To be run here.
    pub fn command_of(&self, program: impl AsRef<OsStr>, arguments: &str) -> Command {
        let mut command = Command::new(program);
        command.args(arguments.split(' ')).current_dir(&self.0);
        command
    }

    pub fn command(&self, arguments: &str) -> Command {
        self.command_of(LATTICE, arguments)
    }

    /// Its standard error goes to the file `log` here.
    pub fn launch(&self, command: &mut Command, log: &str) -> Running {
        Running::of(command.stderr(File::create(self.path(log)).unwrap()))
    }
}
