//! Whether all members end with the same verdict on each message: that it counts, or that it is marked `after_removal`.

use std::collections::BTreeMap;

use crate::{NodeIndex, sim::Mesh, time::SECOND};

/// Members say in turn what they had in time, and the last of 500 has its turn after half of this.
const TURNS_S: u64 = 60;

/// The messages on which running members who are in one epoch differ, by the last events that their clients have.
///
/// A member who still has to ask its user about a sender marks that one's messages, and is left out for those.
pub fn disputed_marks(mesh: &Mesh) -> Vec<String> {
    let mut sides = BTreeMap::<_, [Vec<NodeIndex>; 2]>::new();
    for (at, (node, now)) in (0..mesh.nodes()).filter_map(|at| Some((at, mesh.node(at)?))) {
        let views =
            node.groups().into_iter().filter_map(|id| Some((id, node.group(now, id).ok()?)));
        let (views, mut last) = (BTreeMap::from_iter(views), BTreeMap::new());
        for event in node.events_after(0, usize::MAX).expect("cursor 0 is always known") {
            if let Some((message, view)) = event.what.latest_message().zip(views.get(&event.group))
                && let Some(epoch) = &view.epoch
                && !view.questions.contains(&message.sender)
                && !view.doubted.contains(&message.sender)
            {
                let name = (event.group, epoch.id, message.id, message.content.text.clone());
                last.insert(name, message.after_removal);
            }
        }
        for (name, is_marked) in last {
            sides.entry(name).or_default()[usize::from(is_marked)].push(at);
        }
    }
    sides.retain(|_, it| it.iter().all(|it| !it.is_empty()));
    let describe = |((group, _, id, text), [counts, marked]): ((_, _, _, String), [_; 2])| {
        format!(
            "a message counts at {counts:?} and is marked at {marked:?}\n{id} in {group}: {text:.40}"
        )
    };
    sides.into_iter().map(describe).collect()
}

/// The first that is left once all have had their turns.
pub(super) fn lasting_dispute(mesh: &mut Mesh) -> Option<String> {
    disputed_marks(mesh).first()?;
    mesh.run_until(mesh.now() + TURNS_S * SECOND);
    disputed_marks(mesh).into_iter().next()
}
