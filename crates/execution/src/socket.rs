//! The line between a node and one of its [children](crate::child).

use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    net::{
        AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
        SendAncillaryMessage, SendFlags, SocketFlags, SocketType, recvmsg, sendmsg, socketpair,
    },
};
use serde::{Serialize, de::DeserializeOwned};
use std::{
    fmt::Display,
    fs::File,
    io::{self, IoSlice, IoSliceMut, Read, Write},
    mem::MaybeUninit,
    os::{
        fd::{AsFd, OwnedFd},
        unix::net::UnixDatagram,
    },
    time::Duration,
};

/// It has room for the numbers of all validators.
const LONGEST_PACKET: usize = 8192;
/// At four bytes each, they fit a packet.
const LONGEST_TEXT_CHARS: usize = 1000;
const ONE_FILES_SPACE: usize = rustix::cmsg_space!(ScmRights(1));

pub fn clipped(text: impl Display) -> String {
    text.to_string().chars().take(LONGEST_TEXT_CHARS).collect()
}

fn encode(message: &impl Serialize) -> io::Result<Vec<u8>> {
    postcard::to_stdvec(message).map_err(io::Error::other)
}

fn decode<T: DeserializeOwned>(packet: &[u8]) -> io::Result<T> {
    match packet {
        [] => Err(io::ErrorKind::UnexpectedEof.into()),
        _ => postcard::from_bytes(packet).map_err(io::Error::other),
    }
}

/// One end of a socket that keeps packets whole, and tells when the other end is gone.
pub struct PacketSocket(pub File);

impl PacketSocket {
    pub fn pair() -> io::Result<(Self, OwnedFd)> {
        let (ours, theirs) =
            socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?;
        Ok((Self(ours.into()), theirs))
    }

    pub fn try_clone(&self) -> io::Result<Self> {
        self.0.try_clone().map(Self)
    }

    pub fn send(&self, message: &impl Serialize) -> io::Result<()> {
        (&self.0).write_all(&encode(message)?)
    }

    pub fn receive<T: DeserializeOwned>(&self) -> io::Result<T> {
        let mut packet = [0; LONGEST_PACKET];
        let length = (&self.0).read(&mut packet)?;
        decode(&packet[..length])
    }

    /// Only the node can send one.
    pub fn send_with_file(&self, message: &impl Serialize, file: Option<&File>) -> io::Result<()> {
        let Some(file) = file else { return self.send(message) };
        let (files, mut space) = ([file.as_fd()], [MaybeUninit::uninit(); ONE_FILES_SPACE]);
        let mut extras = SendAncillaryBuffer::new(&mut space);
        extras.push(SendAncillaryMessage::ScmRights(&files));
        let packet = encode(message)?;
        let send = || sendmsg(&self.0, &[IoSlice::new(&packet)], &mut extras, SendFlags::NOSIGNAL);
        Ok(rustix::io::retry_on_intr(send).map(drop)?)
    }

    /// A process with too many open files gets the message without its file.
    pub fn receive_with_file<T: DeserializeOwned>(&self) -> io::Result<(T, Option<File>)> {
        let (mut packet, mut space) =
            ([0; LONGEST_PACKET], [MaybeUninit::uninit(); ONE_FILES_SPACE]);
        let (mut extras, flags) = (RecvAncillaryBuffer::new(&mut space), RecvFlags::CMSG_CLOEXEC);
        let length =
            recvmsg(&self.0, &mut [IoSliceMut::new(&mut packet)], &mut extras, flags)?.bytes;
        let file = extras.drain().find_map(|extra| match extra {
            RecvAncillaryMessage::ScmRights(mut files) => files.next(),
            _ => None,
        });
        Ok((decode(&packet[..length])?, file.map(File::from)))
    }

    /// Whether a packet comes, or the other end goes, within this time.
    pub fn has_news_within(&self, time: Duration) -> bool {
        self.shows(PollFlags::IN, time)
    }

    pub fn is_closed(&self) -> bool {
        self.shows(PollFlags::empty(), Duration::ZERO)
    }

    /// The kernel tells of a hang-up without being asked for it.
    fn shows(&self, events: PollFlags, time: Duration) -> bool {
        let time = Timespec::try_from(time).ok();
        let look = || poll(&mut [PollFd::new(&self.0, events)], time.as_ref());
        rustix::io::retry_on_intr(look).is_ok_and(|ready| ready > 0)
    }

    /// Call it inside a runtime.
    pub fn into_async(self) -> io::Result<AsyncPacketSocket> {
        let socket = UnixDatagram::from(OwnedFd::from(self.0));
        socket.set_nonblocking(true)?;
        socket.try_into().map(AsyncPacketSocket)
    }
}

pub struct AsyncPacketSocket(tokio::net::UnixDatagram);

impl AsyncPacketSocket {
    pub async fn send(&self, message: &impl Serialize) -> io::Result<()> {
        self.0.send(&encode(message)?).await.map(drop)
    }

    /// Cancelling it loses no packet.
    pub async fn receive<T: DeserializeOwned>(&self) -> io::Result<T> {
        let mut packet = [0; LONGEST_PACKET];
        let length = self.0.recv(&mut packet).await?;
        decode(&packet[..length])
    }
}
