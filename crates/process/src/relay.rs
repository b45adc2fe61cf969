//! Children's output, which must never hold them up. The node always takes it, passes it on as fast as
//! its own readers allow, and drops what finds no room.

use std::{
    io::{self, PipeReader, PipeWriter, Write},
    process::{Command, Stdio},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
        mpsc::{self, Sender},
    },
    thread,
};

const MOST_QUEUED_BYTES: usize = 4 << 20;
/// All that a pipe holds, so that a read splits no line.
const PIPE_BYTES: usize = 64 << 10;

/// Its threads end once it and the children have gone.
#[derive(Clone)]
pub struct Relay(Arc<[PipeWriter; 2]>);

impl Relay {
    pub fn start() -> io::Result<Self> {
        Ok(Self(Arc::new([pipe_to(io::stdout())?, pipe_to(io::stderr())?])))
    }

    pub fn attach(&self, mut command: Command) -> Command {
        // Without a file to spare, the command will not start either.
        let end = |pipe: &PipeWriter| pipe.try_clone().map_or(Stdio::null(), Stdio::from);
        command.stdout(end(&self.0[0])).stderr(end(&self.0[1]));
        command
    }
}

fn pipe_to(mut output: impl Write + Send + 'static) -> io::Result<PipeWriter> {
    let ((reader, writer), (queue, chunks)) = (io::pipe()?, mpsc::channel::<Vec<u8>>());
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

fn drain(pipe: PipeReader, queue: &Sender<Vec<u8>>, queued: &AtomicUsize) {
    let mut chunk = vec![0; PIPE_BYTES];
    while let Ok(bytes @ 1..) =
        rustix::io::retry_on_intr(|| rustix::io::read(&pipe, &mut chunk[..]))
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
    let (mut child, mut first) = (pipe_to(output).unwrap(), [0; 5]);
    child.write_all(b"first").unwrap();
    child.write_all(&vec![0; 3 * MOST_QUEUED_BYTES]).unwrap();
    reader.read_exact(&mut first).unwrap();
    assert_eq!(&first, b"first");
    drop(reader);
    child.write_all(&vec![0; 3 * MOST_QUEUED_BYTES]).unwrap();
}
