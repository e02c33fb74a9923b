//! Requests that the guest closes before any answer.

use std::collections::BTreeSet;
use std::time::Duration;

use driftwood_protocol::permit::Hold;
use driftwood_protocol::stream::{CHILD_IS_BEHIND, Ending, Failure, Opening};
use driftwood_protocol::{Boot, EgressRule, Frame, Retry, StreamId};
use driftwood_runtime::Input;

use crate::effects::{answer, assert_error};
use crate::rig::{ANCHOR, DISRUPTIONS, Disruption, OTHER_ANCHOR, egress, spec, untagged};
use crate::scripted::*;

const MODEL: &str = "model:80";
const BANK: &str = "bank:443";
const KIDS: &str = "kid.app.driftwood:80";

fn parent(disruption: Disruption) -> ScriptedGuest {
    let mut spec = spec();
    let rule = EgressRule::new("http://kid.app.driftwood".parse().unwrap());
    spec.egress.push(EgressRule { retry: Retry::Never, ..rule });
    ScriptedGuest::with(spec, disruption)
}

fn play(scenario: impl Fn(&mut ScriptedGuest)) {
    for disruption in DISRUPTIONS {
        println!("under {disruption:?}");
        let guest = &mut parent(disruption);
        scenario(guest);
        guest.replay_on(&guest.code).unwrap();
    }
}

fn send(guest: &mut ScriptedGuest, address: &str, line: &str) -> u64 {
    let fd = guest.connect(address).unwrap();
    guest.write(fd, &format!("{line} HTTP/1.1\r\n\r\n")).unwrap();
    fd
}

fn notify(guest: &mut ScriptedGuest, address: &str, line: &str) {
    let fd = send(guest, address, line);
    guest.close(fd);
}

/// The attempts that are at anchors, as in `1 POST /a uid-1 #2`, which is the second at anchor 1.
fn under_way(guest: &mut ScriptedGuest) -> Vec<String> {
    guest.run_until_idle();
    let open = guest.peers.iter().filter(|(_, it)| it.final_frame.is_none());
    let describe = open.map(|(id, peer)| {
        let Some(Opening::Effect { key, attempt, .. }) = &peer.opening else { panic!("no effect") };
        let request = String::from_utf8_lossy(peer.receiver.unread());
        let line = request.split(" HTTP/").next().unwrap();
        let anchor = if id.anchor == ANCHOR { 1 } else { 2 };
        format!("{anchor} {line} {} #{attempt}", untagged(key))
    });
    describe.collect()
}

fn fail_over(guest: &mut ScriptedGuest) {
    guest.program.deliver(Input::Route(Some(OTHER_ANCHOR)));
    guest.lose_anchor(ANCHOR);
}

fn log(guest: &ScriptedGuest) -> String {
    let console = guest.program.console(Default::default()).bytes;
    let text = String::from_utf8_lossy(&console);
    text.split("driftwood: ").skip(1).filter_map(|it| it.lines().next()).collect()
}

fn first_at(guest: &ScriptedGuest, anchor: Boot) -> Option<StreamId> {
    let mut open = guest.peers.iter().filter(|(_, it)| it.final_frame.is_none());
    open.find_map(|(id, _)| (id.anchor == anchor).then_some(*id))
}

#[test]
fn a_closed_request_outlives_its_anchor_and_later_ones_wait_for_it() {
    for (address, path) in [(MODEL, ""), (KIDS, "/kid")] {
        play(|guest| {
            notify(guest, address, &format!("POST {path}/a"));
            notify(guest, address, &format!("POST {path}/b"));
            guest.program.deliver(Input::Route(Some(OTHER_ANCHOR)));
            let awaited = send(guest, address, &format!("POST {path}/c"));
            assert_eq!(under_way(guest), [format!("1 POST {path}/a uid-1 #1")]);
            let closed = Some(Frame::Closed { is_given_up: false });
            assert_eq!(guest.peer(egress(ANCHOR, 1)).notices.last(), closed.as_ref());

            guest.lose_anchor(ANCHOR);
            for (serial, rest) in (1..).zip(["a uid-1 #2", "b uid-2 #1", "c uid-3 #1"]) {
                assert_eq!(under_way(guest), [format!("2 POST {path}/{rest}")]);
                answer(guest, egress(OTHER_ANCHOR, serial));
            }
            assert!(guest.read(awaited).unwrap().starts_with("HTTP/1.1 200"));
            assert!(guest.program.is_drained() && log(guest).is_empty());
        });
    }
}

#[test]
fn a_closed_request_holds_up_no_other_server_and_no_other_child() {
    play(|guest| {
        notify(guest, KIDS, "PUT /a");
        notify(guest, MODEL, "POST /");
        for (address, line) in [(KIDS, "POST /a/?x"), (KIDS, "POST /ab/"), (BANK, "POST /pay")] {
            send(guest, address, line);
        }
        let lines = ["PUT /a uid-1", "POST / uid-2", "POST /ab/ uid-4", "POST /pay uid-5"];
        assert_eq!(under_way(guest), lines.map(|it| format!("1 {it} #1")));
    });
}

#[test]
fn a_closed_request_that_may_not_be_repeated_is_logged_as_in_doubt_and_the_next_goes() {
    play(|guest| {
        notify(guest, BANK, "POST /first?card=1");
        notify(guest, BANK, "POST /second");
        fail_over(guest);
        assert_eq!(under_way(guest), ["2 POST /second uid-2 #1"]);
        let log = log(guest);
        assert!(log.starts_with("the closed request POST /first to https://bank"), "{log}");
        assert!(log.ends_with("-1, may or may not have been carried out"), "{log}");
    });
}

#[test]
fn a_refusal_that_the_guest_leaves_unread_is_logged() {
    play(|guest| {
        notify(guest, MODEL, "POST / HTTP/1.1\r\nContent-Length: 99999999\r\nX:");
        let log = log(guest);
        assert!(log.starts_with("a closed request to http://model"), "{log}");
        assert!(log.contains("was not sent: 413") && guest.peers.is_empty(), "{log}");
    });
}

#[test]
fn an_awaited_call_to_a_child_is_repeated_under_any_rule() {
    play(|guest| {
        send(guest, KIDS, "POST /a/");
        fail_over(guest);
        assert_eq!(under_way(guest), ["2 POST /a/ uid-1 #2"]);
    });
}

#[test]
fn a_request_that_timed_out_is_not_sent_again_to_a_server_and_never_comes_last_at_a_child() {
    for (address, next) in [(MODEL, "2 POST /a/new uid-2 #1"), (KIDS, "2 POST /a/old uid-1 #2")] {
        play(|guest| {
            let old = send(guest, address, "POST /a/old");
            guest.give_up(old);
            let closed = Some(Frame::Closed { is_given_up: address == MODEL });
            assert_eq!(guest.peer(egress(ANCHOR, 1)).notices.last(), closed.as_ref());
            guest.program.deliver(Input::Route(Some(OTHER_ANCHOR)));
            send(guest, address, "POST /a/new");
            assert_eq!(under_way(guest), ["1 POST /a/old uid-1 #1"]);
            assert_eq!(guest.program.anchors_of_movable_requests(), [ANCHOR]);
            guest.program.deliver(Input::AnchorInDoubt(ANCHOR));
            assert_eq!(under_way(guest), [next]);
        });
    }
}

#[test]
fn pipelined_requests_that_are_closed_at_once_all_arrive() {
    play(|guest| {
        notify(guest, MODEL, "PUT /a HTTP/1.1\r\n\r\nPUT /b");
        assert_eq!(under_way(guest), ["1 PUT /a uid-1 #1"]);
        answer(guest, egress(ANCHOR, 1));
        assert_eq!(under_way(guest), ["1 PUT /b uid-2 #1"]);
    });
}

#[test]
fn a_closed_request_that_an_anchor_has_no_room_for_uses_up_no_attempt() {
    play(|guest| {
        notify(guest, BANK, "POST /pay");
        guest.peer(egress(ANCHOR, 1)).sender.end(Ending::Broken(Failure::Unreachable));
        assert!(under_way(guest).is_empty());
        guest.program.deliver(Input::Route(Some(ANCHOR)));
        assert_eq!(under_way(guest), ["1 POST /pay uid-1 #1"]);
    });
}

#[test]
fn closed_requests_that_have_waited_through_every_dial_of_a_dead_server_fail_together() {
    play(|guest| {
        let refuse = |guest: &mut ScriptedGuest, serial| {
            let refusal = b"HTTP/1.1 502 Bad Gateway\r\nDriftwood-Outcome: not-sent\r\n\r\n";
            guest.peer(egress(ANCHOR, serial)).sender.write(refusal);
        };
        ["POST /a", "POST /b", "POST /c"].into_iter().for_each(|it| notify(guest, MODEL, it));
        refuse(guest, 1);
        assert_eq!(under_way(guest), ["1 POST /b uid-2 #1"]);
        notify(guest, MODEL, "POST /d");
        refuse(guest, 2);
        assert_eq!(under_way(guest), ["1 POST /d uid-4 #1"]);
        assert_eq!(log(guest).matches("was not sent").count(), 3);
    });
}

#[test]
fn a_parent_is_told_that_its_child_stays_full_and_can_remove_it() {
    play(|guest| {
        notify(guest, KIDS, "POST /a/first");
        notify(guest, KIDS, "POST /a/second");
        let awaited = send(guest, KIDS, "POST /a/ask");
        guest.time_out_reading(awaited);
        guest.peer(egress(ANCHOR, 1)).sender.write(CHILD_IS_BEHIND);
        assert_error(guest.read(awaited), "503");

        send(guest, KIDS, "DELETE /a");
        assert_eq!(under_way(guest), ["1 POST /a/first uid-1 #1"]);
        guest.peer(egress(ANCHOR, 1)).sender.write(CHILD_IS_BEHIND);
        assert_eq!(under_way(guest), ["1 DELETE /a uid-4 #1"]);
        assert_eq!(log(guest).matches("was dropped").count(), 2);
    });
}

#[test]
fn a_guest_that_looks_for_its_answer_without_blocking_gives_its_request_up_and_that_is_logged() {
    play(|guest| {
        let fd = send(guest, MODEL, "POST /pay HTTP/1.1\r\n\r\nPOST /next");
        assert_eq!(guest.read(fd), Err(AGAIN));
        guest.close(fd);
        fail_over(guest);
        assert!(under_way(guest).is_empty());
        let log = log(guest);
        assert!(log.contains("POST /next to http://model:80 was not sent"), "{log}");
        assert!(log.contains("POST /pay") && log.ends_with("is not sent again"), "{log}");
    });
}

/// The guest has looked only before its write, as a reader that is parked has. Its timeout then closes the connection.
#[test]
#[should_panic = "a known issue"]
fn expected_failure_a_request_that_is_given_up_before_any_look_is_not_sent_again() {
    play(|guest| {
        let fd = guest.connect(MODEL).unwrap();
        assert_eq!(guest.read(fd), Err(AGAIN));
        guest.write(fd, "POST /pay HTTP/1.1\r\n\r\n").unwrap();
        guest.close(fd);
        fail_over(guest);
        assert!(under_way(guest).is_empty(), "a known issue");
    });
}

/// Has the first request that is under way taken, and returns its key.
fn deliver(guest: &mut ScriptedGuest) -> Option<String> {
    let id = first_at(guest, ANCHOR)?;
    answer(guest, id);
    guest.run_until_idle();
    let Some(Opening::Effect { key, .. }) = guest.peers.remove(&id)?.opening else { panic!() };
    Some(key)
}

#[test]
fn a_guest_that_is_far_ahead_of_its_child_blocks_and_loses_no_call() {
    let (guest, mut keys) = (&mut parent(Disruption::Nothing), Vec::new());
    for written in 0..4_000 {
        let fd = guest.connect(KIDS).unwrap();
        if written >= 1_024 {
            assert_eq!(guest.write(fd, "P"), Err(AGAIN));
            keys.extend(deliver(guest));
        }
        guest.write(fd, "POST /a/ HTTP/1.1\r\n\r\n").unwrap();
        guest.close(fd);
    }
    send(guest, MODEL, "POST /");
    assert_eq!(under_way(guest).len(), 2, "other targets are not held up");
    guest.peers.pop_last();
    keys.extend(std::iter::from_fn(|| deliver(guest)));
    assert_eq!((keys.len(), log(guest)), (4_000, String::new()));
    assert_eq!(BTreeSet::from_iter(keys).len(), 4_000, "a call was made twice");
}

#[test]
fn a_connection_that_has_been_made_takes_its_request_and_only_a_new_one_waits_for_its_server() {
    let guest = &mut parent(Disruption::Nothing);
    let early = guest.connect(MODEL).unwrap();
    (0..1_024).for_each(|_| notify(guest, MODEL, "POST /"));
    guest.write(early, "POST /early HTTP/1.1\r\n\r\n").unwrap();
    let late = guest.connect(MODEL).unwrap();
    assert!(guest.checkpoint());
    guest.crash(Duration::from_secs(60));
    assert_eq!(guest.write(late, "P"), Err(AGAIN));
    deliver(guest).unwrap();
    assert_eq!(guest.write(late, "P"), Ok(1));
    guest.replay_on(&guest.code).unwrap();
}

#[test]
fn calls_to_a_full_child_hold_up_neither_another_child_nor_its_removal() {
    let guest = &mut parent(Disruption::Nothing);
    let write = |guest: &mut ScriptedGuest, text: &str| {
        let fd = guest.connect(KIDS).unwrap();
        guest.world.advance(Duration::from_millis(251));
        (fd, guest.write(fd, text))
    };
    let (fd, _) = write(guest, "");
    (0..8_192).for_each(|_| _ = guest.write(fd, "POST /full/ HTTP/1.1\r\n\r\n").unwrap());
    guest.close(fd);

    assert_eq!(write(guest, "POST /full/more HTTP/1.1\r\n\r\n").1, Err(PIPE));
    assert!(log(guest).contains("POST /full/more"));
    write(guest, "POST /well/ HTTP/1.1\r\n\r\n").1.unwrap();
    write(guest, "DELETE /full HTTP/1.1\r\n\r\n").1.unwrap();
    assert_eq!(under_way(guest), ["1 POST /full/ uid-1 #1", "1 POST /well/ uid-8193 #1"]);
    guest.replay_on(&guest.code).unwrap();
}

#[test]
fn every_pipelined_request_that_a_write_has_taken_is_kept_and_the_write_beyond_the_limit_fails() {
    let guest = &mut parent(Disruption::Nothing);
    let fd = guest.connect(MODEL).unwrap();
    let written = (0..9_000).take_while(|_| guest.write(fd, "PUT / HTTP/1.1\r\n\r\n").is_ok());
    assert_eq!(written.count(), 8_193);
    guest.close(fd);
    assert_eq!(guest.program.closed_requests(), 8_193);
    assert!(log(guest).ends_with("was not sent: too many requests wait"), "{}", log(guest));
}

#[test]
fn a_program_that_ends_waits_for_an_anchor_for_what_it_has_written_to_a_raw_connection() {
    let guest = &mut parent(Disruption::Nothing);
    guest.program.deliver(Input::Route(None));
    let fd = guest.connect("cache:6379").unwrap();
    guest.write(fd, "last words").unwrap();
    assert!(guest.program.closed_requests() == 1 && guest.program.has_unsent_closed_requests());
    guest.program.deliver(Input::Route(Some(ANCHOR)));
    guest.program.advance_closed_requests();
    assert!(guest.program.closed_requests() == 0 && guest.program.may_owe_output_to(ANCHOR));
}

#[test]
fn closed_requests_wait_for_a_release_and_can_be_refused() {
    play(|guest| {
        guest.program.deliver(Input::Hold(Hold::Held));
        notify(guest, MODEL, "POST /refused");
        notify(guest, MODEL, "POST /wanted");
        let refused = vec![guest.program.streams()[0].key.clone().unwrap()];
        assert!(under_way(guest).is_empty());
        guest.program.deliver(Input::Hold(Hold::Released { refused }));
        assert_eq!(under_way(guest), ["1 POST /wanted uid-2 #1"]);
    });
}

#[test]
fn a_fork_sends_none_of_its_parents_closed_requests() {
    let guest = &mut parent(Disruption::Nothing);
    notify(guest, MODEL, "POST /a");
    notify(guest, MODEL, "POST /b");
    guest.program = guest.replay_on(&guest.code).unwrap();
    let (spec, world) = (guest.spec.clone(), guest.world.clone());
    guest.program.fork(&spec, &Default::default());
    guest.program.go_live(world, None);
    guest.peers.clear();
    guest.program.deliver(Input::Route(Some(OTHER_ANCHOR)));
    assert!(under_way(guest).is_empty() && guest.program.streams().is_empty());
}

#[test]
fn a_child_says_how_much_of_a_call_it_has_journaled_before_its_guest_reads_any() {
    play(|guest| {
        let (key, interface) = ("parent-0123456789abcdef-1".into(), Default::default());
        let call = guest.connect_as(ANCHOR, Opening::FromParent { key, attempt: 1, interface });
        guest.peer(call).sender.write(b"POST / HTTP/1.1\r\n\r\n");
        guest.run_until_idle();
        let journaled = Frame::Journaled(driftwood_protocol::Offset(19));
        assert_eq!(guest.peer(call).notices.last(), Some(&journaled));
    });
}
