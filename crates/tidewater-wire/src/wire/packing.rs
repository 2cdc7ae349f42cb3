//! Shorter forms of what a node with an empty disk is sent once for each member.

/// A tally, which is left out if it is of nothing.
pub mod tally {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use crate::messages::tally::Tally;

    pub fn serialize<S: Serializer>(tally: &Tally, out: S) -> Result<S::Ok, S::Error> {
        Some(tally).filter(|&&it| it != Tally::default()).serialize(out)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<Tally, D::Error> {
        Ok(Option::deserialize(input)?.unwrap_or_default())
    }
}

/// Leaves, of which those that follow each other name their group once. It begins each one's encoding.
pub mod leaves {
    use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
    use serde_bytes::ByteBuf;

    use crate::{codec, epochs::leaf::SignedLeaf, ids::GroupId};

    pub fn serialize<S: Serializer>(leaves: &[SignedLeaf], out: S) -> Result<S::Ok, S::Error> {
        let rest = |leaf| ByteBuf::from(codec::encode(leaf).split_off(size_of::<GroupId>()));
        let runs = leaves.chunk_by(|a, b| a.group == b.group);
        Vec::from_iter(runs.map(|it| (it[0].group, Vec::from_iter(it.iter().map(rest)))))
            .serialize(out)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<Vec<SignedLeaf>, D::Error> {
        let runs = Vec::<(GroupId, Vec<ByteBuf>)>::deserialize(input)?;
        let leaves = runs.iter().flat_map(|(group, rests)| {
            rests.iter().map(|rest| codec::decode(&[&group.0[..], rest].concat()))
        });
        leaves.collect::<Option<_>>().ok_or_else(|| D::Error::custom("not a leaf"))
    }
}
