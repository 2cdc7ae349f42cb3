//! A place in the demo's mesh for a member who is only a browser: the app with its own node, and a gate
//! for that one guest. A real gate's ports would be outside the relay, where no split reaches them.

use std::{net::Ipv4Addr, sync::Arc};

use anyhow::Result;
use axum::{
    Router,
    extract::ws::{Message, WebSocket, WebSocketUpgrade},
    http::{HeaderMap, StatusCode, header},
    routing::get,
    serve::ListenerExt,
};
use tidewater::{
    api::gate::{Datagram, HEARTBEAT, Lease, ToGate, ToGuest},
    server::page::Site,
};
use tokio::{
    net::{TcpListener, UdpSocket},
    sync::{mpsc, watch},
};

/// Serves it, and gives its link. `card` gets the guest's.
pub async fn serve(
    (port, lease): (std::net::UdpSocket, Lease),
    card: watch::Sender<String>,
) -> Result<String> {
    let listen = || TcpListener::bind((Ipv4Addr::LOCALHOST, 0));
    let (desk, gate) = (listen().await?, listen().await?);
    let site = Arc::new(Site::with_node(&format!("ws://{}", gate.local_addr()?))?);
    let link = format!("http://{}", desk.local_addr()?);
    let ((lines, mut next_lines), origin) = (mpsc::unbounded_channel(), link.clone());
    let dial = async move |headers: HeaderMap, line: WebSocketUpgrade| {
        headers.get(header::ORIGIN).filter(|it| **it == origin).ok_or(StatusCode::FORBIDDEN)?;
        Ok::<_, StatusCode>(line.on_upgrade(async move |line| drop(lines.send(line))))
    };
    let files = Router::new().fallback(async move |method, uri| site.serve(method, uri).await);
    tokio::spawn(axum::serve(desk, files).into_future());
    let gate = gate.tap_io(|it| drop(it.set_nodelay(true)));
    tokio::spawn(axum::serve(gate, Router::new().route("/{ticket}", get(dial))).into_future());
    port.set_nonblocking(true)?;
    let port = UdpSocket::from_std(port)?;
    tokio::spawn(async move {
        let mut next = next_lines.recv().await;
        while let Some(line) = next {
            next = tokio::select! {
                newer = next_lines.recv() => newer,
                _ = carry(line, &port, &lease, &card) => next_lines.recv().await,
            };
        }
    });
    Ok(link)
}

async fn carry(
    mut line: WebSocket,
    port: &UdpSocket,
    lease: &Lease,
    latest: &watch::Sender<String>,
) -> Result<()> {
    let text = |said: ToGuest| Message::text(serde_json::json!(said).to_string());
    let (mut buffer, mut beats) = ([0; 2048], tokio::time::interval(HEARTBEAT));
    // What came while the guest was away is lost, as it is to any node that is off.
    while port.try_recv_from(&mut buffer).is_ok() {}
    line.send(text(ToGuest::Lease(lease.clone()))).await?;
    loop {
        tokio::select! {
            _ = beats.tick() => line.send(text(ToGuest::Beat)).await?,
            Ok((length, peer)) = port.recv_from(&mut buffer) => {
                let datagram = Datagram { peer, ttl: None, bytes: &buffer[..length] };
                line.send(Message::binary(datagram.to_frame())).await?;
            }
            frame = line.recv() => match frame.transpose()? {
                Some(Message::Binary(frame)) => {
                    // Only the relay is there to send to.
                    let datagram = Datagram::from_frame(&frame);
                    if let Some(it) = datagram.filter(|it| it.peer.ip().is_loopback()) {
                        port.send_to(it.bytes, it.peer).await.ok();
                    }
                }
                Some(Message::Text(text)) => {
                    if let Ok(ToGate::Card { card, .. }) = serde_json::from_str(&text) {
                        latest.send_replace(card);
                    }
                }
                Some(_) => {}
                None => return Ok(()),
            }
        }
    }
}
