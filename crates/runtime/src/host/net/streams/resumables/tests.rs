use super::super::Arrival;
use super::*;

/// A user connects, and is accepted if there is room.
fn connect(streams: &mut Streams, serial: u64, name: u64) -> Option<Key> {
    let name = u128::from(name).to_le_bytes();
    let claim = Claim { name, attempt: 2, is_new: true, window_ms: 1_000, ..Claim::default() };
    streams.apply(Arrival::Resumable { anchor: Boot(1), serial, claim, request: b"GET" }).unwrap();
    streams.accept()
}

fn lose_socket(streams: &mut Streams, key: Key) {
    streams.apply(Arrival::Reset(key, Failure::AnchorLost)).unwrap();
}

#[test]
fn a_guest_never_waits_for_an_absent_user_and_gets_an_error_once_too_much_is_kept() {
    let mut streams = Streams::default();
    let (key, mut written) = (connect(&mut streams, 1, 1).unwrap(), 0);
    lose_socket(&mut streams, key);
    while let Ok(room) = streams.get(key).room() {
        streams.write(key, &vec![0; room]);
        written += room;
    }
    assert!((ABSENT_BUFFER_BYTES..ABSENT_BUFFER_BYTES * 9 / 8).contains(&written));
    assert!(streams.get(key).ending().is_some() && streams.get(key).sender.kept_bytes() == 0);
}

#[test]
fn answers_that_wait_for_absent_users_keep_nobody_out() {
    let mut streams = Streams::default();
    for user in 1..4 * MAX_STREAMS as u64 {
        let key = connect(&mut streams, user, user).unwrap();
        lose_socket(&mut streams, key);
        streams.close(key);
    }
    assert!(streams.absent().count() > MAX_STREAMS / 2);
}

#[test]
fn a_programs_own_streams_do_not_make_a_burst_of_users_wait() {
    let mut streams = Streams::default();
    streams.set_outgoing_apart();
    let rule = driftwood_protocol::EgressRule::new("tcp://cache:1".parse().unwrap());
    let opening = driftwood_protocol::stream::Opening::Raw(rule);
    (0..130).for_each(|_| _ = streams.open(opening.clone(), None));
    assert!(!streams.is_half_full_for_users());
    (1..130).for_each(|user| _ = connect(&mut streams, user, user));
    assert!(streams.is_half_full_for_users());
}

#[test]
fn a_user_who_has_just_left_outlasts_answers_that_nobody_has_fetched() {
    for is_level_3 in [true, false] {
        let mut streams = Streams::default();
        if is_level_3 {
            streams.set_outgoing_apart();
        }
        let live = connect(&mut streams, 1, 1).unwrap();
        for user in 2..400 {
            if user == 390 {
                lose_socket(&mut streams, live);
            }
            let key = connect(&mut streams, user, user).unwrap();
            lose_socket(&mut streams, key);
            streams.close(key);
            streams.expire_resumables(user);
        }
        assert_eq!(streams.get(live).may_resume(), is_level_3);
    }
}

#[test]
fn no_request_is_delivered_twice_in_its_window_however_many_follow_and_names_then_go() {
    let (mut streams, many) = (Streams::default(), ENDED_MAX as u64 + 10);
    for user in 1..many {
        let key = connect(&mut streams, 2 * user, user);
        key.into_iter().for_each(|key| streams.forget(key, Frame::Release));
        assert_eq!(connect(&mut streams, 2 * user + 1, 1), None);
    }
    [0, 1_000_000_000].into_iter().for_each(|now| streams.expire_resumables(now));
    assert_eq!(streams.resumables.ended.len(), ENDED_MIN);
    assert!(connect(&mut streams, 2 * many, many).is_some());
}

#[test]
fn a_repeated_request_that_never_arrived_is_taken_however_many_names_are_kept() {
    let (mut streams, many) = (Streams::default(), ENDED_MAX as u64 + 3000);
    for user in 1..many {
        if streams.has_names_to_condense() {
            streams.apply(Arrival::CondenseNames).unwrap();
        }
        let key = connect(&mut streams, user, user).expect("a sound request was refused");
        streams.forget(key, Frame::Release);
        streams.expire_resumables(0);
    }
    let mut successor = Streams::default();
    successor.apply(Arrival::ParentsCalls(&streams.carry_parents_calls())).unwrap();
    for mut streams in [Streams::load(streams.store()).unwrap(), successor] {
        assert!(
            (1..many).step_by(7).all(|user| connect(&mut streams, many + user, user).is_none())
        );
        assert!(connect(&mut streams, 2 * many, many).is_some());
        streams.expire_resumables(1_000_000_000);
        assert_eq!(streams.resumables.store_names().len(), ENDED_MIN);
    }
}

#[test]
fn a_name_that_was_forgotten_before_any_were_condensed_is_still_refused() {
    let mut streams = Streams::default();
    let ended = |_| EndedName { name: [9; 16], window_ms: 1_000, ended_at: Some(0) };
    streams.resumables.ended = (0..ENDED_MAX).map(ended).collect();
    streams.apply(Arrival::CondenseNames).unwrap();
    assert_eq!(connect(&mut streams, 1, 1), None);
}

#[test]
fn a_user_who_confirms_nothing_blocks_the_guest_only_after_megabytes_and_can_still_lose_a_socket() {
    let mut streams = Streams::default();
    let key = connect(&mut streams, 1, 1).unwrap();
    while let Ok(room) = streams.room(key) {
        streams.write(key, &vec![0; room]);
    }
    assert_eq!(streams.get(key).sender.kept_bytes(), 3 << 20);
    lose_socket(&mut streams, key);
    streams.write(key, &vec![0; streams.room(key).unwrap()]);
    assert!(streams.has_absent_users());
}

#[test]
fn many_slow_or_absent_users_share_a_bound_and_cost_no_other_user_its_connection() {
    let mut streams = Streams::default();
    let modest = connect(&mut streams, 1, 1).unwrap();
    let keys = Vec::from_iter((2..200).map(|user| connect(&mut streams, user, user).unwrap()));
    for &key in &keys {
        while let Ok(room) = streams.room(key) {
            streams.write(key, &vec![0; room]);
        }
        assert!(streams.kept_bytes(key) > 0 && !streams.keeps_more_than(100 << 20));
    }
    lose_socket(&mut streams, modest);
    streams.write(modest, &[0; 9_000]);
    for &key in &keys {
        lose_socket(&mut streams, key);
        streams.write(key, &vec![0; 1 << 20]);
        assert!(!streams.keeps_more_than(128 << 20));
    }
    assert_eq!(streams.kept_bytes(modest), 9_000);
}

#[test]
fn pings_are_answered_only_for_an_absent_user_between_its_frames_and_move_no_offset() {
    const MESSAGE: &[u8] = b"\x81\x81\0\0\0\0a";
    for (input, is_answered) in [(MESSAGE, true), (&MESSAGE[..6], false), (&MESSAGE[..1], false)] {
        let (mut streams, anchor) = (Streams::default(), Boot(1));
        let claim = Claim { attempt: 1, is_new: true, ..Claim::default() };
        let request = b"GET / HTTP/1.1\r\nUpgrade: websocket\r\n\r\n";
        streams.apply(Arrival::Resumable { anchor, serial: 1, claim, request }).unwrap();
        let key = streams.accept().unwrap();
        streams.write(key, b"HTTP/1.1 101 OK\r\n\r\n\x89\x01x\x82\x02\x89\0");
        streams.apply(Arrival::Data(key, input)).unwrap();
        streams.touch(key).receiver.consume(request.len() + input.len());
        assert_eq!(streams.get(key).receiver.unread(), b"");

        lose_socket(&mut streams, key);
        b"\x89\x02yz\x81\x01b".chunks(1).for_each(|byte| streams.write(key, byte));
        let claim = Claim { attempt: 2, is_new: false, input_from: input.len() as u64, ..claim };
        streams.apply(Arrival::Resumable { anchor, serial: 2, claim, request: b"" }).unwrap();
        assert!(!streams.has_absent_users());
        streams.apply(Arrival::Data(key, b"!")).unwrap();
        let pongs = if is_answered { &b"\x8a\x81\0\0\0\0x\x8a\x82\0\0\0\0yz"[..] } else { b"" };
        assert_eq!(streams.get(key).receiver.unread(), [pongs, b"!"].concat());
    }
}

fn is_carried_out(streams: &mut Streams, serial: u64, name: u64, attempt: u32) -> bool {
    let (name, anchor) = (u128::from(name).to_le_bytes(), Boot(1));
    let claim = Claim { name, attempt, is_new: true, window_ms: 1_000, ..Claim::default() };
    streams.apply(Arrival::Resumable { anchor, serial, claim, request: b"GET" }).unwrap();
    let id = StreamId { anchor, serial: driftwood_protocol::Serial::Ingress(serial) };
    streams.follow_claim(id, claim).into_iter().for_each(|it| streams.apply(it).unwrap());
    streams.accept().inspect(|key| streams.forget(*key, Frame::Release)).is_some()
}

#[test]
fn a_first_attempt_begins_nothing_once_a_later_one_was_refused_or_thousands_have_followed() {
    let mut streams = Streams::default();
    let claim = is_carried_out;
    streams.resumables.remember_past(&Carried::default(), 0);
    assert!(!claim(&mut streams, 1, 1, 2) && !claim(&mut streams, 2, 1, 1));

    streams.expire_resumables(0);
    assert!((3..2 * KEPT_MAX as u64).all(|user| claim(&mut streams, user, user, 2)));
    [0, 119_000_000_000].into_iter().for_each(|now| streams.expire_resumables(now));
    assert!(!claim(&mut streams, 2 * KEPT_MAX as u64, 3, 1));
}

/// An anchor whose clock has stood still with it takes the attempt for a fresh one.
#[test]
#[should_panic = "a known issue"]
fn expected_failure_a_first_attempt_begins_nothing_an_hour_after_the_second_was_carried_out() {
    let mut streams = Streams::default();
    let last = 2 * KEPT_MAX as u64;
    (1..last).for_each(|user| assert!(is_carried_out(&mut streams, user, user, 2)));
    [0, 3_600_000_000_000].into_iter().for_each(|now| streams.expire_resumables(now));
    assert!(!is_carried_out(&mut streams, last, 1, 1), "a known issue");
}
