//! Which groups are private conversations.

use super::Group;
use crate::ids::PersonId;

/// The name of a group of two that was made for them to write to each other.
pub const DIRECT: &str = "Direct message";

/// Whether this is a direct conversation. It stops being one for good once a third is added,
/// which a replacement is not. But anyone can found an organisation, and have it replace their own keys.
/// So a key that has a seat always counts, and so does any in a group that is not of the user's own.
pub fn is_direct(group: &Group, organisation: Option<PersonId>) -> bool {
    let all = || group.members.iter().chain(&group.former);
    let is_ours = organisation.is_some() && group.organisation == organisation;
    let is_replaced = |id| is_ours && all().any(|it| it.replaces == Some(id));
    let others = group.former.iter().filter(|it| !is_replaced(it.id));
    group.name == DIRECT && group.members.len() + others.count() == 2
}
