//! A member who lies about files, or asks for them without end.

use std::{collections::BTreeSet, time::Duration};

use tidewater_core::{
    FileHash, FileId, MessageId,
    api::{Content, Extension, File, FileKey, FileState},
    codec,
    files::{Excuse, FileTalk, Holding, Label, Term},
    forensics,
    wire::Talk,
};
use tidewater_drill::{NodeIndex, scenario::NodeFault};

use crate::siege::{Enemy, MOMENT, SETTLE, Siege};

const MB: u64 = 1 << 20;

/// All but the last have accepted the group.
fn group_of(members: NodeIndex) -> Siege {
    let mut siege = Siege::start(members, members);
    let id = siege.id;
    (0..members - 1).for_each(|it| siege.command(it, |node, now| node.accept(now, id)));
    siege
}

/// Node 0 sends a photo.
fn photo(siege: &mut Siege) -> (MessageId, Label) {
    let group = siege.id;
    let message = siege.command(0, |node, now| {
        let file = node.sealer(group, None)?.seal("ramp.jpg", &[], &[7; 200_000])?;
        node.send_file(now, file, Content::default(), &[], None)
    });
    let mut labels = forensics::file_labels(siege.disk(0), group).into_iter();
    (message, labels.find(|it| it.sender == siege.person(0)).unwrap())
}

pub fn is_whole(siege: &Siege, node: NodeIndex, message: MessageId) -> bool {
    siege.node(node).unwrap().0.file(siege.id, message).is_ok_and(|it| it.state == FileState::Whole)
}

fn want(id: FileId, pieces: Vec<u16>) -> Talk {
    Talk::File(id, FileTalk::Want { pieces, is_for_place: true, is_repeat: true })
}

/// Says of each file on this node's disk that it is about to send it.
pub fn staller(siege: &Siege, node: NodeIndex) -> impl FnMut(&mut Enemy) + use<> {
    let ids = BTreeSet::from_iter(
        forensics::file_labels(siege.disk(node), siege.id).iter().map(Label::id),
    );
    move |culprit| {
        for (peer, talk) in culprit.talks() {
            if let Talk::File(id, FileTalk::Want { .. }) = talk
                && ids.contains(&id)
            {
                culprit.talk(peer, Talk::File(id, FileTalk::Excuse(0, Excuse::Queued)));
            }
        }
    }
}

/// Stops a node, and says how much memory it had.
fn memory(siege: &mut Siege, node: NodeIndex) -> u64 {
    siege.take_remains(node);
    siege.inflict(node, NodeFault::Kill);
    let remains = siege.take_remains(node).unwrap();
    allocation_counter::measure(|| drop(remains)).bytes_current.unsigned_abs()
}

#[test]
fn false_pieces_and_nonsense_spoil_no_file() {
    let mut siege = group_of(3);
    let ((message, label), group, reader) = (photo(&mut siege), siege.id, siege.person(2));
    siege.run_for(SETTLE);
    let mut liar = siege.turn(1);
    let mut lie = |liar: &mut Enemy| {
        let is_asked = |it: &(_, Talk)| matches!(it.1, Talk::File(_, FileTalk::Want { .. }));
        let pieces =
            if liar.talks().iter().any(is_asked) { &[3, 2, 1, 0, 8, 9, u16::MAX][..] } else { &[] };
        for &piece in pieces {
            let bytes = vec![1; label.span(piece).len()].into();
            let excuse = FileTalk::Excuse(piece, Excuse::Busy);
            for talk in
                [FileTalk::Piece(piece, bytes), excuse, FileTalk::Holding(0, Holding::Filed)]
            {
                liar.talk(reader, Talk::File(label.id(), talk));
            }
            liar.talk(reader, want(label.id(), vec![piece; 1000]));
        }
    };
    siege.inflict(0, NodeFault::Pause);
    siege.command(2, |node, now| node.fetch_file(now, group, message));
    siege.suffer(3 * SETTLE, &mut liar, &mut lie);
    assert!(liar.was_told(|it| matches!(it, Talk::File(_, FileTalk::Want { .. }))));
    assert!(forensics::blobs(siege.disk(2)).is_empty());

    siege.inflict(0, NodeFault::Resume);
    let mut piece = 0;
    let meddle = |liar: &mut Enemy| {
        lie(liar);
        piece = (piece + 1) % label.pieces();
        let bytes = vec![1; label.span(piece).len()].into();
        liar.talk(reader, Talk::File(label.id(), FileTalk::Piece(piece, bytes)));
    };
    siege.endure(6 * SETTLE, &mut liar, meddle, |siege| is_whole(siege, 2, message));
    assert!(forensics::blobs(siege.disk(2)) == forensics::blobs(siege.disk(0)));
}

#[test]
fn a_removed_member_who_knows_a_later_files_id_is_answered_as_if_there_were_none() {
    let mut siege = group_of(4);
    let (mut thief, holder) = (siege.expel(3), siege.person(0));
    let (_, label) = photo(&mut siege);
    siege.pass(MOMENT, &mut [&mut thief]);
    thief.talk(holder, want(label.id(), vec![0, 1]));
    let sealed = forensics::sealed_messages(siege.disk(0), siege.id);
    let term = Term { place: sealed.last().unwrap().envelope.place(), label: Some(label) };
    thief.talk(holder, Talk::File(label.id(), FileTalk::Keep(7, Box::new(term))));
    siege.pass(SETTLE, &mut [&mut thief]);
    let mut answers = thief.talks();
    answers.retain(|it| matches!(it.1, Talk::File(..)));
    assert!(matches!(
        answers[..],
        [
            (_, Talk::File(_, FileTalk::Excuse(0, Excuse::Unknown))),
            (_, Talk::File(_, FileTalk::Holding(7, Holding::Unknown)))
        ]
    ));
}

#[test]
fn a_member_who_names_thousands_of_files_and_stalls_each_holds_up_nobodys_and_is_removed() {
    let mut siege = group_of(5);
    let group = siege.id;
    for number in 0..3000 {
        let (hash, key) = (FileHash(codec::hash("made up", &number)), FileKey::default());
        let file =
            [Extension::File(File { hash, size: 9, name: "a".into(), preview: Vec::new(), key })];
        siege.command(4, |it, now| it.send_with(now, group, Content::default(), &file, None));
        siege.run_for(Duration::from_millis(20));
    }
    let mut culprit = siege.turn(4);
    let mut stall = staller(&siege, 4);
    siege.suffer(15 * SETTLE, &mut culprit, &mut stall);
    let (message, _) = photo(&mut siege);
    siege.endure(2 * SETTLE, &mut culprit, &mut stall, |it| {
        (0..4).all(|node| is_whole(it, node, message))
    });
    siege.outlast(0..4, &mut culprit, &mut stall);
    let held = memory(&mut siege, 1);
    assert!(held < 2 * MB, "{held} bytes");
}

#[test]
fn requests_for_pieces_fill_no_memory_though_a_hanging_disk_holds_back_the_answers() {
    let mut siege = group_of(4);
    let ((_, label), group, holder) = (photo(&mut siege), siege.id, siege.person(0));
    siege.run_for(SETTLE);
    let mut glutton = siege.turn(3);
    siege.set_sync_time(0, 600_000_000);
    siege.send(0, group, "this waits for the disk, and so does all that follows it");
    siege.suffer(SETTLE, &mut glutton, |it| it.talk(holder, want(label.id(), vec![1, 2, 3, 4])));
    let held = memory(&mut siege, 0);
    assert!(held < 4 * MB, "{held} bytes");
}

/// The liar is the file's sender here, since that one is always asked first in its place.
fn comes_past_a_liar_within(limit: Duration) {
    let mut siege = group_of(4);
    let ((message, _), group) = (photo(&mut siege), siege.id);
    siege.run_for(SETTLE);
    let (stall, mut liar) = (staller(&siege, 0), siege.turn(0));
    siege.command(3, |node, now| node.fetch_file(now, group, message));
    siege.endure(limit, &mut liar, stall, |siege| is_whole(siege, 3, message));
}

#[test]
fn a_source_who_only_promises_a_file_is_passed_over_after_five_minutes() {
    comes_past_a_liar_within(31 * SETTLE);
}

#[test]
fn a_source_who_only_promises_a_file_delays_it_by_under_a_minute() {
    comes_past_a_liar_within(6 * SETTLE);
}
