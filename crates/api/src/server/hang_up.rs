//! Notices that a client has gone. Neither a slow reader nor one that has closed only its sending
//! side has, though `TCP_USER_TIMEOUT` takes the first for gone, and hyper the second.

use crate::limits::{CLIENT_CHECKED_EVERY, SILENCE_TIMEOUT};
use nix::{getsockopt_impl, libc, sockopt_impl, sys::socket::getsockopt};
use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
    sync::Notify,
    time::{Instant, Sleep, sleep},
};

/// Linux's `TCP_CLOSE`, after a reset, and `TCP_CLOSE_WAIT`.
const CLOSED: u8 = 7;
const HALF_CLOSED: u8 = 8;

/// The start of Linux's `tcp_info`, which every kernel has.
#[repr(C)]
#[derive(Clone, Copy, Debug)]
pub struct TcpState {
    state: u8,
    _congestion_and_retransmits: [u8; 2],
    unanswered_probes: u8,
    _options_timers_and_sizes: [u32; 5],
    unacknowledged: u32,
    _losses_and_other_times: [u32; 7],
    since_acknowledgement_ms: u32,
}

sockopt_impl!(TcpInfo, GetOnly, libc::IPPROTO_TCP, libc::TCP_INFO, TcpState);

/// Rings once if the client closes its sending side. Only a write can tell whether it still reads,
/// so an answer that may be quiet for long should then send something.
#[derive(Clone, Default)]
pub struct HalfClose(Arc<Notify>);

impl HalfClose {
    pub async fn noticed(&self) {
        self.0.notified().await;
    }
}

/// A stream whose flush fails once its client has gone. hyper flushes whenever its task wakes.
pub struct Watched {
    stream: TcpStream,
    next_check: Pin<Box<Sleep>>,
    awaited_since: Option<Instant>,
    half_close: Option<HalfClose>,
}

impl Watched {
    pub fn new(stream: TcpStream, half_close: HalfClose) -> Self {
        let next_check = Box::pin(sleep(CLIENT_CHECKED_EVERY));
        Self { stream, next_check, awaited_since: None, half_close: Some(half_close) }
    }

    fn check(&mut self) -> io::Result<()> {
        let (tcp, now) = (getsockopt(&self.stream, TcpInfo)?, Instant::now());
        if let Some(HalfClose(bell)) = self.half_close.take_if(|_| tcp.state == HALF_CLOSED) {
            bell.notify_one();
        }
        let is_awaited = tcp.unacknowledged > 0 || tcp.unanswered_probes > 0;
        self.awaited_since = is_awaited.then(|| self.awaited_since.unwrap_or(now));
        let unheard = Duration::from_millis(tcp.since_acknowledgement_ms.into());
        match self.awaited_since {
            _ if tcp.state == CLOSED => Err(io::ErrorKind::ConnectionReset.into()),
            Some(since) if unheard.min(now - since) >= SILENCE_TIMEOUT => {
                // Or the kernel would keep what is unsent for minutes.
                socket2::SockRef::from(&self.stream).set_linger(Some(Duration::ZERO))?;
                Err(io::ErrorKind::TimedOut.into())
            }
            _ => Ok(()),
        }
    }

    /// Is ready only with the reason for which the client counts as gone.
    fn poll_gone(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        loop {
            ready!(self.next_check.as_mut().poll(context));
            self.next_check.as_mut().reset(Instant::now() + CLIENT_CHECKED_EVERY);
            self.check()?;
        }
    }
}

impl AsyncRead for Watched {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl AsyncWrite for Watched {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        _ = self.poll_gone(context)?;
        Pin::new(&mut self.stream).poll_write_vectored(context, parts)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        _ = self.poll_gone(context)?;
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[test]
fn the_fields_lie_where_linux_has_them() {
    use std::mem::offset_of;
    assert_eq!(offset_of!(TcpState, unanswered_probes), offset_of!(libc::tcp_info, tcpi_probes));
    assert_eq!(offset_of!(TcpState, unacknowledged), offset_of!(libc::tcp_info, tcpi_unacked));
    assert_eq!(
        offset_of!(TcpState, since_acknowledgement_ms),
        offset_of!(libc::tcp_info, tcpi_last_ack_recv)
    );
}
