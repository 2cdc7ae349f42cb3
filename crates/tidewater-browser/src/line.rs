//! This end of the line to a gate: what comes over it, and what is known from that.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    net::SocketAddr,
    time::Duration,
};

use tidewater_api::{
    gate::{Datagram, Heard, Lease, ToGate, ToGuest},
    host::Nearby,
};
use tidewater_core::{Arrival, Instant, IpNet, PersonId, SiteLabel, identity::Card};
use wasm_bindgen::prelude::*;

use crate::{browser, driver, files};

/// Anyone can announce any number of cards, so the list has a bound.
const MOST_NEARBY: usize = 1000;

thread_local! {
    static PLACE: RefCell<Place> = RefCell::default();
    /// Those who have been heard, and until when to list each.
    /// Whether the node was in an organisation when its card was last given out. Until then it may be.
    static IS_ENROLLED: Cell<bool> = const { Cell::new(true) };
    static CROWD: RefCell<BTreeMap<PersonId, (Nearby, Instant)>> = RefCell::default();
}

/// What the gate has lent, and what the user has put in place of parts of that.
#[derive(Default)]
pub struct Place {
    lent: Lease,
    pub address: Option<SocketAddr>,
    pub subnet: Option<IpNet>,
    pub site: Option<String>,
}

/// Changes it, and gives what to tell the node.
pub fn replace(change: impl FnOnce(&mut Place)) -> ToGuest {
    PLACE.with_borrow_mut(|place| {
        change(place);
        let Lease { addresses, subnets, site, label } = place.lent.clone();
        ToGuest::Lease(Lease {
            addresses: place.address.map_or(addresses, |it| vec![it]),
            subnets: place.subnet.map_or(subnets, |it| vec![it.trunc()]),
            site: place.site.clone().or(site),
            label: place.site.as_ref().map(|it| SiteLabel::of(it.as_bytes())).or(label),
        })
    })
}

/// What a gate knows this phone by, so that it gets the same port again.
#[wasm_bindgen]
pub fn ticket() -> String {
    let key = driver::with(|driver| driver.identity.derive_key("gate ticket"));
    format!("{:032x}", u128::from_le_bytes(*key.first_chunk().expect("a key is longer")))
}

/// A binary frame has come.
#[wasm_bindgen(js_name = onBytes)]
pub fn on_bytes(frame: &[u8]) {
    if let Some(Datagram { peer, ttl, bytes }) = Datagram::from_frame(frame) {
        let arrival = Arrival { ttl, ..peer.into() };
        driver::with(|driver| driver.input(|node, now| node.receive(now, arrival, bytes)));
    }
}

/// A text frame has come.
#[wasm_bindgen(js_name = onText)]
pub fn on_text(frame: &str) {
    let Ok(mut said) = serde_json::from_str(frame) else { return };
    match said {
        ToGuest::Clock { run, steady_s } => {
            // A new line, perhaps at another camp.
            CROWD.take();
            driver::with(|it| it.clock.compare(run, steady_s));
            // The gate has dropped what came during a sleep.
            driver::with(|it| it.input(|node, now| node.on_drained(now)));
        }
        ToGuest::Lease(lent) => {
            said = replace(|it| it.lent = lent);
            announce();
        }
        ToGuest::Heard(ref all) => all.iter().for_each(list),
        _ => {}
    }
    driver::with(|driver| driver.input(|node, now| said.apply(node, now)));
}

fn list(heard: &Heard) {
    let Ok(Card { profile, .. }) = Card::from_text(&heard.card) else { return };
    let (me, now) = driver::with(|it| (it.identity.id(), it.clock.now().instant));
    let (id, until) = (profile.person, now + Duration::from_secs(heard.life_s.into()));
    CROWD.with_borrow_mut(|crowd| {
        crowd.retain(|&other, (_, until)| other != id && now < *until);
        if id != me && crowd.len() < MOST_NEARBY {
            crowd.insert(
                id,
                (Nearby { id, name: profile.name.clone(), card: heard.card.clone() }, until),
            );
        }
    });
}

/// Those whom the gate hears, in order of name.
pub fn nearby() -> Vec<Nearby> {
    let now = driver::with(|it| it.clock.now().instant);
    let mut all: Vec<_> = CROWD.with_borrow(|crowd| {
        crowd.values().filter(|it| now < it.1).map(|it| it.0.clone()).collect()
    });
    all.sort_by(|a, b| a.name.cmp(&b.name));
    all
}

/// Anyone on the Wi-Fi can be a gate's guest. So an organisation's phone is shown to them only if its user has asked.
pub fn is_findable() -> bool {
    files::kept("is findable").is_ok_and(|it| it.unwrap_or(!IS_ENROLLED.get()))
}

/// Gives the gate this node's card.
pub fn announce() {
    wasm_bindgen_futures::spawn_local(async {
        // A command waits for the disk, before which a new card may not be given out.
        let node = driver::with(|driver| driver.callers.handle());
        let read = node.command(|node, _| Ok((node.card(), node.organisation().is_some())));
        if let Ok((card, is_enrolled)) = read.await {
            IS_ENROLLED.set(is_enrolled);
            let said = ToGate::Card { card, is_findable: is_findable() };
            browser::send_text(&serde_json::json!(said).to_string());
        }
    });
}
