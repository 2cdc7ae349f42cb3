//! The node's warnings in words, for `status` and `doctor`.

use tidewater_core::{
    WIRE_VERSION,
    api::{Named, OtherVersion, Warnings, WrongClock},
};

use super::output::short;
use crate::names::one_line;

/// What to tell the user, each with the name of its check and whether messages are at stake.
pub fn describe(warnings: &Warnings) -> Vec<(&'static str, bool, String)> {
    let Warnings {
        other_versions,
        clock_ahead_s,
        wrong_clocks,
        is_on_two_devices,
        on_two_devices,
        stopped_groups,
        has_too_many_groups,
    } = warnings;
    let versions = other_versions.iter().map(|it| {
        let advice =
            format!("{} {}; messages wait, and arrive afterwards", name(&it.who), version(it));
        ("version", true, advice)
    });
    let own_clock = clock_ahead_s.map(|ahead_s| {
        let advice = "check it, and set it with `date -s`: messages show their sender's time";
        (
            "clock",
            false,
            format!("this device's clock is {} other members'; {advice}", lead(ahead_s)),
        )
    });
    let clocks = wrong_clocks.iter().map(|WrongClock { who, ahead_s }| {
        let advice = "have them set it: their messages show that time";
        (
            "clock",
            false,
            format!("the clock of {} is {} this one; {advice}", name(who), lead(*ahead_s)),
        )
    });
    let own_twin = is_on_two_devices.then(|| {
        let advice = "this identity is running on another device too, so each misses messages; stop \
                      one, and give it a new identity. If you have no other, the key is stolen: have \
                      a member run `tidewater lost`";
        ("two_devices", true, advice.to_owned())
    });
    let twins = on_two_devices.iter().map(|who| {
        let advice =
            "have them stop one. If they have only one, the key is stolen: `tidewater lost`";
        ("two_devices", false, format!("{} is running on two devices at once; {advice}", name(who)))
    });
    let stopped = stopped_groups.iter().map(|id| {
        let advice = "a row of it can't be read, by a fault in Tidewater. Keep this folder, and upgrade. \
                      Or move `store` out of it: the node then fetches what other members have";
        ("groups", true, format!("group {id} is stopped on this device: {advice}"))
    });
    let full = has_too_many_groups.then(|| {
        let advice = "this device has too many groups that you have never opened, so invitations to more \
                      wait; accept some with `tidewater group accept`, or delete them";
        ("groups", true, advice.to_owned())
    });
    let of_groups = stopped.chain(full);
    versions.chain(own_clock).chain(clocks).chain(own_twin).chain(twins).chain(of_groups).collect()
}

/// Follows a person's name.
pub fn version(OtherVersion { wire_version, is_newer, .. }: &OtherVersion) -> String {
    let (age, whose) = if *is_newer { ("a newer", "this device") } else { ("an older", "theirs") };
    format!(
        "runs {age} version of Tidewater (wire format {wire_version}, not {WIRE_VERSION}), so upgrade {whose}"
    )
}

fn name(Named { id, name }: &Named) -> String {
    format!("{} ({})", one_line(name), short(id))
}

pub fn lead(ahead_s: i64) -> String {
    let seconds = ahead_s.unsigned_abs();
    let units = [("years", 365 * 24 * 3600), ("days", 24 * 3600), ("hours", 3600)];
    let (unit, size) = units.into_iter().find(|it| seconds >= 2 * it.1).unwrap_or(("minutes", 60));
    let side = if ahead_s > 0 { "ahead of" } else { "behind" };
    format!("about {} {unit} {side}", (seconds + size / 2) / size)
}
