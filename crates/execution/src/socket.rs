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
    os::fd::{AsFd, OwnedFd},
    time::Duration,
};

const LONGEST_PACKET: usize = 8192;
/// At four bytes each, they fit a packet.
const LONGEST_TEXT_CHARS: usize = 1000;
const FILES_SPACE: usize = rustix::cmsg_space!(ScmRights(2));

/// A packet has places for two.
pub type Files<F> = [Option<F>; 2];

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

    /// For [`Self::receive_with_files`]. Only the node can send any. It does not wait for room, since a child
    /// that reads each packet before it answers always leaves some.
    pub fn send_with_files(&self, message: &impl Serialize, files: Files<&File>) -> io::Result<()> {
        let packet = encode(&(message, files.map(|file| file.is_some())))?;
        let files = Vec::from_iter(files.into_iter().flatten().map(File::as_fd));
        let mut space = [MaybeUninit::uninit(); FILES_SPACE];
        let mut extras = SendAncillaryBuffer::new(&mut space);
        if !files.is_empty() {
            extras.push(SendAncillaryMessage::ScmRights(&files));
        }
        let flags = SendFlags::NOSIGNAL | SendFlags::DONTWAIT;
        let send = || sendmsg(&self.0, &[IoSlice::new(&packet)], &mut extras, flags);
        Ok(rustix::io::retry_on_intr(send).map(drop)?)
    }

    /// A process with too many open files gets the message, and an error in place of its files.
    pub fn receive_with_files<T: DeserializeOwned>(
        &self,
    ) -> io::Result<(T, io::Result<Files<File>>)> {
        let (mut packet, mut space) = ([0; LONGEST_PACKET], [MaybeUninit::uninit(); FILES_SPACE]);
        let (mut extras, flags) = (RecvAncillaryBuffer::new(&mut space), RecvFlags::CMSG_CLOEXEC);
        let length =
            recvmsg(&self.0, &mut [IoSliceMut::new(&mut packet)], &mut extras, flags)?.bytes;
        let came = extras.drain().find_map(|extra| match extra {
            RecvAncillaryMessage::ScmRights(files) => Some(Vec::from_iter(files)),
            _ => None,
        });
        let (message, sent): (T, [bool; 2]) = decode(&packet[..length])?;
        let mut came = came.into_iter().flatten().map(File::from);
        let files = sent.map(|is_sent| is_sent.then(|| came.next()).flatten());
        let lack = || io::Error::other("a block's bytes did not reach it: too many open files");
        let is_whole = files.each_ref().map(Option::is_some) == sent;
        Ok((message, is_whole.then_some(files).ok_or_else(lack)))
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
}
