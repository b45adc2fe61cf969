//! Children's output, which must never hold them up. The node always takes it, passes it on as fast as
//! its own readers allow, and drops what finds no room.

use std::{
    io::{self, Write},
    os::{fd::OwnedFd, unix::net::UnixStream},
    process::{Command, Stdio},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
        mpsc::{self, Sender},
    },
    thread,
};

const MOST_QUEUED_BYTES: usize = 4 << 20;
/// All that a socket usually holds, so that a read splits no line.
const SOCKET_BYTES: usize = 256 << 10;

/// Its threads end once it and the children have gone.
#[derive(Clone)]
pub struct Relay(Arc<[OwnedFd; 2]>);

impl Relay {
    pub fn start() -> io::Result<Self> {
        Ok(Self(Arc::new([socket_to(io::stdout())?.into(), socket_to(io::stderr())?.into()])))
    }

    pub fn attach(&self, mut command: Command) -> Command {
        // Without a file to spare, the command will not start either.
        let end = |socket: &OwnedFd| socket.try_clone().map_or(Stdio::null(), Stdio::from);
        command.stdout(end(&self.0[0])).stderr(end(&self.0[1]));
        command
    }
}

/// A child could open a pipe's other end through `/proc/self/fd`, and take the other children's output.
fn socket_to(mut output: impl Write + Send + 'static) -> io::Result<UnixStream> {
    let ((reader, writer), (queue, chunks)) = (UnixStream::pair()?, mpsc::channel::<Vec<u8>>());
    let queued = Arc::new(AtomicUsize::new(0));
    let unwritten = queued.clone();
    thread::Builder::new().name("relay-out".into()).spawn(move || {
        for chunk in chunks {
            _ = output.write_all(&chunk).and_then(|()| output.flush());
            unwritten.fetch_sub(chunk.len(), Relaxed);
        }
    })?;
    thread::Builder::new().name("relay-in".into()).spawn(move || drain(reader, &queue, &queued))?;
    Ok(writer)
}

fn drain(socket: UnixStream, queue: &Sender<Vec<u8>>, queued: &AtomicUsize) {
    let mut chunk = vec![0; SOCKET_BYTES];
    while let Ok(bytes @ 1..) =
        rustix::io::retry_on_intr(|| rustix::io::read(&socket, &mut chunk[..]))
    {
        if queued.load(Relaxed) < MOST_QUEUED_BYTES {
            queued.fetch_add(bytes, Relaxed);
            _ = queue.send(chunk[..bytes].to_vec());
        }
    }
}

#[test]
fn output_is_passed_on_and_a_full_or_closed_pipe_holds_no_writer_up() {
    use std::io::Read;
    let (mut reader, output) = io::pipe().unwrap();
    let (mut child, mut first) = (socket_to(output).unwrap(), [0; 5]);
    child.write_all(b"first").unwrap();
    child.write_all(&vec![0; 3 * MOST_QUEUED_BYTES]).unwrap();
    reader.read_exact(&mut first).unwrap();
    assert_eq!(&first, b"first");
    drop(reader);
    child.write_all(&vec![0; 3 * MOST_QUEUED_BYTES]).unwrap();
}

#[test]
fn no_child_can_open_the_shared_output_to_read_it() {
    use std::os::fd::AsRawFd;
    for end in Relay::start().unwrap().0.iter() {
        assert!(std::fs::File::open(format!("/proc/self/fd/{}", end.as_raw_fd())).is_err());
    }
}
