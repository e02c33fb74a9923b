//! Programs whose effects and outgoing connections wait for their release.

use driftwood_protocol::permit::Hold;
use driftwood_runtime::Input;

use crate::effects::effect;
use crate::rig::{ANCHOR, egress};
use crate::scripted::*;

fn post(guest: &mut ScriptedGuest, address: &str, path: &str, header: &str) -> u64 {
    let fd = guest.connect(address).unwrap();
    guest.write(fd, &format!("POST {path} HTTP/1.1\r\n{header}Content-Length: 0\r\n\r\n")).unwrap();
    fd
}

fn set_hold(guest: &mut ScriptedGuest, hold: Hold) {
    guest.program.deliver(Input::Hold(hold));
    guest.run_until_idle();
}

#[test]
fn a_release_sends_what_waits_but_nothing_that_was_abandoned_or_refused() {
    under_every_disruption(|guest| {
        set_hold(guest, Hold::Held);
        let [abandoned, refused, _] =
            ["/abandoned", "/refused?query", "/wanted"].map(|it| post(guest, "model:80", it, ""));
        let [closed, open] = ["cache:6379"; 2].map(|address| guest.connect(address).unwrap());
        guest.write(closed, "DEL a").unwrap();
        guest.write(open, "GET a").unwrap();
        guest.give_up(abandoned);
        guest.close(closed);
        assert!(guest.peers.is_empty(), "something has left");

        let waiting = guest.program.streams();
        let listed = Vec::from_iter(waiting.iter().map(|it| (it.is_held, it.request.as_deref())));
        let expected = [Some("POST /refused"), Some("POST /wanted"), None].map(|it| (true, it));
        assert_eq!(listed, expected);
        set_hold(guest, Hold::Released { refused: vec![waiting[0].key.clone().unwrap()] });

        let answer = guest.read(refused).unwrap();
        assert!(answer.starts_with("HTTP/1.1 403") && answer.contains("not-sent"), "{answer}");
        assert!(effect(guest, egress(ANCHOR, 1)).1.starts_with("POST /wanted"));
        let sent = &guest.program.streams()[0];
        assert_eq!((&sent.key, sent.is_held), (&waiting[1].key, false));
        assert_eq!((guest.peer(egress(ANCHOR, 2)).read(), guest.peers.len()), ("GET a".into(), 2));
    });
}

#[test]
fn a_refused_effect_that_was_made_again_under_a_new_key_is_refused_too() {
    under_every_disruption(|guest| {
        set_hold(guest, Hold::Held);
        let [_, first] = ["/earlier", "/pay"].map(|it| post(guest, "model:80", it, ""));
        let refused = vec![guest.program.streams()[1].key.clone().unwrap()];
        guest.give_up(first);
        let second = post(guest, "model:80", "/pay", "");
        set_hold(guest, Hold::Released { refused });

        assert_eq!(guest.peers.len(), 1, "the payment has left");
        assert!(effect(guest, egress(ANCHOR, 1)).1.starts_with("POST /earlier"));
        assert!(guest.read(second).unwrap().starts_with("HTTP/1.1 403"));
    });
}

#[test]
fn an_sdk_that_times_out_for_ever_while_it_is_held_fills_nothing_and_its_last_try_is_sent() {
    let guest = &mut ScriptedGuest::new();
    set_hold(guest, Hold::Held);
    let mut attempt = |number| {
        let header = format!("x-stainless-retry-count: {number}\r\n");
        let fd = post(guest, "bank:443", "/pay", &header);
        assert_eq!(guest.read(fd), Err(AGAIN), "try {number} is not waiting");
        if number < 300 {
            guest.give_up(fd);
        }
    };
    (0..=300).for_each(&mut attempt);
    set_hold(guest, Hold::default());
    assert!(effect(guest, egress(ANCHOR, 1)).1.contains("retry-count: 300"));
    assert_eq!(guest.peers.len(), 1);
}

#[test]
fn a_held_program_may_sleep_while_an_effect_waits() {
    let guest = &mut ScriptedGuest::new();
    set_hold(guest, Hold::Held);
    post(guest, "model:80", "/pay", "");
    let sleeper = guest.sleeper().unwrap();
    assert!(sleeper.is_held() && !sleeper.awaits_route() && sleeper.streams()[0].is_held);
}

#[test]
fn what_was_waiting_in_a_backup_keeps_its_key_and_is_in_doubt() {
    under_every_disruption(|guest| {
        set_hold(guest, Hold::Held);
        let [once, refused, _] =
            ["bank:443", "model:80", "model:80"].map(|address| post(guest, address, "/pay", ""));
        let raw = guest.connect("cache:6379").unwrap();
        guest.write(raw, "INCR a").unwrap();
        let keys = Vec::from_iter(guest.program.streams().into_iter().filter_map(|it| it.key));

        guest.program.doubt_unsent();
        set_hold(guest, Hold::Restored);
        let answer = guest.read(once).unwrap();
        assert!(answer.starts_with("HTTP/1.1 424") && answer.contains(&keys[0]), "{answer}");
        assert_eq!((guest.read(raw), guest.peers.len()), (Err(RESET), 0));

        set_hold(guest, Hold::Released { refused: vec![keys[1].clone()] });
        assert!(guest.read(refused).unwrap().starts_with("HTTP/1.1 424"));
        let sent = effect(guest, egress(ANCHOR, 1)).0;
        assert_eq!((sent, guest.peers.len()), (crate::rig::untagged(&keys[2]), 1));
    });
}

#[test]
fn a_refused_request_stays_refused_after_the_release() {
    for is_between_tries in [false, true] {
        let scenario = |guest: &mut ScriptedGuest| {
            set_hold(guest, Hold::Held);
            let first = post(guest, "model:80", "/pay", "");
            let refused = vec![guest.program.streams()[0].key.clone().unwrap()];
            if is_between_tries {
                guest.give_up(first);
            }
            set_hold(guest, Hold::Released { refused });
            let again = post(guest, "model:80", "/pay", "X-Trace: 2\r\n");
            assert!(guest.peers.is_empty());
            assert!(guest.read(again).unwrap().starts_with("HTTP/1.1 403"));
            post(guest, "model:80", "/pay?another", "");
            assert_eq!(guest.peers.len(), 1);
        };
        match is_between_tries {
            true => scenario(&mut ScriptedGuest::new()),
            false => under_every_disruption(scenario),
        }
    }
}
