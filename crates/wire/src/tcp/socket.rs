//! Sets up a new TCP connection: its socket options, the greeting that checks the peer's release and cluster, and TLS.

use super::Tls;
use baton_types::{ClusterId, Format, Membership};
use socket2::{SockRef, TcpKeepalive};
use std::{io, time::Duration};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::TcpStream,
    time::timeout,
};
use tokio_util::either::Either;

/// The first bytes of a greeting, from a node without TLS and from one with it.
const MAGIC: [[u8; 6]; 2] = [*b"BATON\n", *b"BATONS"];
/// A peer that has not finished the greeting and TLS after this long is dropped, so it cannot hold a connection.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// When the peer's *kernel* has acknowledged nothing for this long, the network is cut. A busy or paused process does
/// not look like that. Giving up ends TCP's back-off, which would outlast the cut by up to its whole length.
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(2);
/// Bytes that may queue unsent in the kernel, where small messages cannot pass them.
const UNSENT_BYTES: u32 = 128 << 10;
/// The idle time before TCP's keep-alive starts. It only serves to close idle connections to machines that are gone.
const KEEPALIVE: Duration = Duration::from_secs(60);

/// What a node shows to its peers, and asks of them.
#[derive(Clone, Default)]
pub struct Credentials {
    pub tls: Option<Tls>,
    /// A peer with another membership is refused. `None` is for tools, which may talk to any cluster.
    pub membership: Option<Membership>,
}

/// The peer's greeting shows that its release is older than the previous one.
#[derive(Debug, thiserror::Error)]
#[error("{}", crate::CallError::Outdated("it".into()))]
pub struct OutdatedPeer;

pub trait Stream: AsyncRead + AsyncWrite + Unpin + Send {}

impl<S: AsyncRead + AsyncWrite + Unpin + Send> Stream for S {}

/// Makes a connection ready for frames. `dialled` tells whether this end opened it, and so is the client in TLS.
pub async fn establish(mut stream: TcpStream, credentials: Credentials, dialled: bool) -> io::Result<impl Stream> {
    let Credentials { tls, membership } = credentials;
    stream.set_nodelay(true)?;
    let socket = SockRef::from(&stream);
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE))?;
    #[cfg(target_os = "linux")]
    {
        socket.set_tcp_user_timeout(Some(ACKNOWLEDGEMENT_TIMEOUT))?;
        // Some sandboxes lack it, and it only helps latency.
        let _ = socket.set_tcp_notsent_lowat(UNSENT_BYTES);
    }
    let handshake = async {
        let magic = MAGIC[usize::from(tls.is_some())];
        let peer_is_member = greet(&mut stream, magic, membership.is_some()).await?;
        if let Some(ours) = membership.filter(|_| peer_is_member) {
            compare_memberships(&mut stream, ours).await?;
        }
        match tls {
            Some(tls) => Ok(Either::Right(Box::new(tls.secure(stream, dialled).await?))),
            None => Ok(Either::Left(stream)),
        }
    };
    timeout(HANDSHAKE_TIMEOUT, handshake).await.map_err(|_| io::Error::other("it does not greet"))?
}

/// Exchanges greetings. Both ends send one, so both can tell what is wrong. Returns whether the peer is a member of any
/// cluster. Each release names its previous format, and goes on only with one that is next to that.
async fn greet(stream: &mut impl Stream, ours: [u8; 6], is_member: bool) -> io::Result<bool> {
    stream.write_all(&[&ours[..], &[Format::PREVIOUS.0, is_member.into()]].concat()).await?;
    stream.flush().await?;
    let mut greeting = [0; 8];
    stream.read_exact(&mut greeting).await?;
    let [magic @ .., format, peer_is_member] = greeting;
    let mismatch: String = match Format(format) {
        _ if !MAGIC.contains(&magic) => "it is not a Baton node's internal port; check the address".into(),
        _ if magic != ours => "only one of the two nodes uses TLS; give --tls to all or to none".into(),
        theirs if theirs.0.abs_diff(Format::PREVIOUS.0) <= 1 => return Ok(peer_is_member != 0),
        theirs if theirs < Format::PREVIOUS => return Err(io::Error::other(OutdatedPeer)),
        _ => "it runs a release that is too new for this node (docs/guides/upgrading.md)".into(),
    };
    Err(io::Error::new(io::ErrorKind::InvalidData, mismatch))
}

/// Asks the node at `address` which cluster it belongs to, by greeting it as a member of the `supposed` one. It logs a
/// refusal if that is wrong.
pub async fn membership_of(address: &str, has_tls: bool, supposed: Option<Membership>) -> Option<Membership> {
    let ask = async {
        let mut stream = TcpStream::connect(address).await.ok()?;
        greet(&mut stream, MAGIC[usize::from(has_tls)], true).await.ok().filter(|is_member| *is_member)?;
        exchange_memberships(&mut stream, supposed.unwrap_or(Membership { cluster: ClusterId(0), token: 0 })).await.ok()
    };
    timeout(HANDSHAKE_TIMEOUT, ask).await.ok()?
}

async fn exchange_memberships(stream: &mut impl Stream, ours: Membership) -> io::Result<Membership> {
    stream.write_all(&[ours.cluster.0.to_le_bytes(), ours.token.to_le_bytes()].concat()).await?;
    stream.flush().await?;
    Ok(Membership { cluster: ClusterId(stream.read_u64_le().await?), token: stream.read_u64_le().await? })
}

/// This guards against a wrong address, not against an attacker, so it is outside TLS.
async fn compare_memberships(stream: &mut impl Stream, ours: Membership) -> io::Result<()> {
    let theirs = exchange_memberships(stream, ours).await?;
    if theirs == ours {
        return Ok(());
    }
    let mismatch = if theirs.cluster == ours.cluster {
        format!("it belongs to another copy of cluster {}, from before or after a restore", ours.cluster)
    } else {
        format!("it belongs to cluster {}, and this node to cluster {}", theirs.cluster, ours.cluster)
    };
    Err(io::Error::new(
        io::ErrorKind::InvalidData,
        format!("{mismatch}; check --coordinators, --log and --deep-storage"),
    ))
}
