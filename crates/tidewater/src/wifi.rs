//! What the kernel says of this machine's Wi-Fi, through nl80211.

use std::collections::BTreeMap;

// The numbers are those of <linux/nl80211.h>.
const GET_INTERFACE: u8 = 5;
const GET_STATION: u8 = 17;
const GET_POWER_SAVE: u8 = 62;
const INDEX: u16 = 3;
const NAME: u16 = 4;
const TYPE: u16 = 5;
const MAC: u16 = 6;
const POWER_SAVE: u16 = 93;
const TYPE_CLIENT: u32 = 2;
const TYPE_ACCESS_POINT: u32 = 3;

/// One Wi-Fi interface.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Radio {
    /// The system's number for it.
    pub index: u32,
    /// Such as `wlan0`.
    pub name: String,
    /// Whether this machine is the access point.
    pub is_access_point: bool,
    /// The BSSID that it has joined as a client. An ad hoc or 802.11s mesh has one name however far it
    /// reaches, so that is no place.
    pub joined: Option<[u8; 6]>,
    /// Whether it sleeps between beacons.
    pub saves_power: bool,
}

/// The attributes of one message.
type Attributes = BTreeMap<u16, Vec<u8>>;

/// A command, the interface that it is about, and whether it has a list for an answer.
type Question = (u8, Option<u32>, bool);

/// Whether there is any. Asking nl80211 would have the kernel load it, on a machine that has no use for it.
pub fn is_fitted() -> bool {
    std::fs::read_dir("/sys/class/ieee80211").is_ok_and(|mut it| it.next().is_some())
}

/// All of them. It waits for the drivers. Where the system won't say, there are none.
pub fn radios() -> Vec<Radio> {
    #[cfg(target_os = "linux")]
    if is_fitted() {
        match netlink::Family::open("nl80211") {
            Ok(family) => return read(|question| family.ask(question).unwrap_or_default()),
            Err(error) => tracing::debug!(%error, "can't ask about Wi-Fi"),
        }
    }
    read(|_| Vec::new())
}

fn read(ask: impl Fn(Question) -> Vec<Attributes>) -> Vec<Radio> {
    let number = |message: &Attributes, key| {
        Some(u32::from_ne_bytes(message.get(&key)?.as_slice().try_into().ok()?))
    };
    let radio = |interface: &Attributes| {
        let (index, kind) = (number(interface, INDEX)?, number(interface, TYPE)?);
        let name = String::from_utf8_lossy(interface.get(&NAME)?).trim_end_matches('\0').to_owned();
        let is_access_point = kind == TYPE_ACCESS_POINT;
        let mut radio = Radio { index, name, is_access_point, ..Radio::default() };
        if kind == TYPE_CLIENT {
            // The station that a client talks to is its access point.
            let stations = ask((GET_STATION, Some(index), true));
            radio.joined = stations.first().and_then(|it| it.get(&MAC)?.as_slice().try_into().ok());
            let saving = ask((GET_POWER_SAVE, Some(index), false));
            radio.saves_power = saving.iter().any(|it| number(it, POWER_SAVE) == Some(1));
        }
        Some(radio)
    };
    ask((GET_INTERFACE, None, true)).iter().filter_map(radio).collect()
}

#[cfg(target_os = "linux")]
mod netlink {
    use anyhow::Result;
    use neli::{
        consts::{nl::NlmF, socket::NlFamily},
        genl::{AttrTypeBuilder, Genlmsghdr, GenlmsghdrBuilder, NlattrBuilder},
        nl::NlPayload,
        router::synchronous::NlRouter,
        types::{Buffer, GenlBuffer},
        utils::Groups,
    };

    use super::{Attributes, INDEX, Question};

    type Message = Genlmsghdr<u8, u16>;

    /// One family of generic netlink.
    pub struct Family {
        router: NlRouter,
        id: u16,
    }

    impl Family {
        pub fn open(name: &str) -> Result<Family> {
            let (router, _) = NlRouter::connect(NlFamily::Generic, None, Groups::empty())?;
            Ok(Family { id: router.resolve_genl_family(name)?, router })
        }

        pub fn ask(&self, (command, index, is_list): Question) -> Result<Vec<Attributes>> {
            let mut attributes = GenlBuffer::<u16, Buffer>::new();
            if let Some(index) = index {
                let key = AttrTypeBuilder::default().nla_type(INDEX).build()?;
                attributes.push(NlattrBuilder::default().nla_type(key).nla_payload(index).build()?);
            }
            let question: Message =
                GenlmsghdrBuilder::default().cmd(command).version(1).attrs(attributes).build()?;
            let flags = if is_list { NlmF::DUMP } else { NlmF::empty() };
            let question = NlPayload::Payload(question);
            let mut answers = Vec::new();
            for answer in self.router.send::<_, _, u16, Message>(self.id, flags, question)? {
                answers.extend(answer?.get_payload().map(|message| {
                    let all = message.attrs().iter();
                    all.map(|it| (*it.nla_type().nla_type(), it.nla_payload().as_ref().to_vec()))
                        .collect()
                }));
            }
            Ok(answers)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_client_has_an_access_point_and_can_save_power() {
        let number = |it: u32| it.to_ne_bytes().to_vec();
        let interface = |index, kind| {
            let name = format!("wlan{index}\0").into_bytes();
            Attributes::from([(INDEX, number(index)), (NAME, name), (TYPE, number(kind))])
        };
        let (mesh_point, without_a_device) = (7, Attributes::from([(TYPE, number(10))]));
        let found = read(|question| match question {
            (GET_INTERFACE, None, true) => vec![
                interface(1, TYPE_CLIENT),
                interface(2, TYPE_CLIENT),
                interface(3, TYPE_ACCESS_POINT),
                interface(4, mesh_point),
                without_a_device.clone(),
            ],
            (GET_STATION, Some(2), true) => Vec::new(),
            (GET_STATION, Some(_), true) => vec![[(MAC, vec![9; 6])].into()],
            (GET_POWER_SAVE, Some(at), false) => vec![[(POWER_SAVE, number(at % 2))].into()],
            other => panic!("{other:?}"),
        });
        let plain = |index| Radio { index, name: format!("wlan{index}"), ..Radio::default() };
        let client = Radio { joined: Some([9; 6]), saves_power: true, ..plain(1) };
        let host = Radio { is_access_point: true, ..plain(3) };
        assert_eq!(found, [client, plain(2), host, plain(4)]);
    }

    /// Every kernel has the family that lists the families, with or without Wi-Fi.
    #[cfg(target_os = "linux")]
    #[test]
    fn the_kernel_is_asked_for_a_list_and_its_refusal_is_an_error() {
        let (control, get_family, name) = (netlink::Family::open("nlctrl").unwrap(), 3, 2);
        let families = control.ask((get_family, None, true)).unwrap();
        assert!(families.iter().any(|it| it[&name] == b"nlctrl\0"));
        assert!(control.ask((get_family, Some(1), false)).is_err());
    }
}
