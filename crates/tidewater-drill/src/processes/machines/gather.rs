//! How the machines of a run find each other, and make sure that it is one run.

use std::{
    io,
    net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};

use super::line::{self, Ear, Frame, Hello, Mouth};
use crate::{director::News, scenario::NodeSet};

/// The longest wait for the next machine.
const PATIENCE: Duration = Duration::from_secs(300);
const KNOCK_EVERY: Duration = Duration::from_millis(100);

/// What a machine has once all have come.
pub(super) struct Gathered {
    pub shares: Vec<NodeSet>,
    pub lines: Vec<Line>,
    /// On the first machine, where others can come back.
    pub door: Option<Door>,
    /// For a machine that has come back, all that was said in the run so far.
    pub news: Vec<News>,
}

pub(super) struct Line {
    pub peer: usize,
    pub ear: Ear,
    pub mouth: Mouth,
}

/// Where the first machine lets the others in.
pub(super) struct Door {
    listener: TcpListener,
    run: String,
    count: usize,
}

impl Door {
    /// None if nobody came for a long time.
    pub fn admit(&self) -> Result<Option<(Line, NodeSet)>> {
        let Ok((stream, from)) = knock(|| self.listener.accept()) else { return Ok(None) };
        let (mut ear, mouth) = line::open(stream)?;
        let Frame::Hello(Hello { machine, run, nodes }) = ear.hear()? else {
            bail!("{from} is not a drill")
        };
        let fits = run == self.run && (1..self.count).contains(&machine);
        ensure!(fits, "machine {machine} has another scenario, seed or list of machines");
        Ok(Some((Line { peer: machine, ear, mouth }, nodes)))
    }
}

/// The first machine waits for all others.
pub(super) fn host(port: u16, count: usize, own: Hello) -> Result<Gathered> {
    let listener = TcpListener::bind((Ipv4Addr::UNSPECIFIED, port))
        .with_context(|| format!("can't use TCP port {port}"))?;
    listener.set_nonblocking(true)?;
    let door = Door { listener, run: own.run, count };
    let (mut shares, mut lines) = (vec![own.nodes; count], Vec::<Line>::new());
    for missing in (1..count).rev() {
        let (line, nodes) =
            door.admit()?.with_context(|| format!("{missing} machines have not come"))?;
        let is_new = lines.iter().all(|other| other.peer != line.peer);
        ensure!(is_new, "two machines were given --machine {}", line.peer);
        shares[line.peer] = nodes;
        lines.push(line);
    }
    for line in &lines {
        line.mouth.say(Frame::Begin { shares: shares.clone(), news: Vec::new() });
    }
    Ok(Gathered { shares, lines, door: Some(door), news: Vec::new() })
}

/// Any other machine comes to the first.
pub(super) fn visit(first: SocketAddr, own: Hello) -> Result<Gathered> {
    let stream =
        knock(|| TcpStream::connect(first)).with_context(|| format!("can't reach {first}"))?;
    let (mut ear, mouth) = line::open(stream)?;
    mouth.say(Frame::Hello(own));
    let Frame::Begin { shares, news } =
        ear.hear().context("machine 0 gave up; its output says why")?
    else {
        bail!("{first} is not a drill")
    };
    Ok(Gathered { shares, lines: vec![Line { peer: 0, ear, mouth }], door: None, news })
}

/// Tries until it works or patience runs out.
fn knock<T>(mut attempt: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    let began = Instant::now();
    loop {
        match attempt() {
            Err(_) if began.elapsed() < PATIENCE => thread::sleep(KNOCK_EVERY),
            result => return result,
        }
    }
}
