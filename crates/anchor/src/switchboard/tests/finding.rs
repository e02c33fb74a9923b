//! Whom an anchor asks for a program, how much that costs, and when it forgets one.

use std::collections::BTreeSet;

use driftwood_protocol::inquiry::Inquiry;
use driftwood_protocol::round::Round;

use super::super::links::{ECHO_LAG_MAX, RELAYS_MAX};
use super::super::search::IDLE_PER_ROUND;
use super::*;

fn asked(board: &mut Switchboard) -> Vec<(ProgramId, bool)> {
    board.poll_inquiries(Waker::noop()).iter().map(|it| (it.program, it.has_peers)).collect()
}

/// Begins a round, which the executors on `links` then echo.
fn round(board: &mut Switchboard, links: &[LinkId]) -> Vec<Inquiry> {
    let inquiries = board.begin_round().inquiries;
    for &link in links {
        board.handle_message(link, ToAnchor::Ping { echo: board.links.round(), has_leader: true });
    }
    inquiries
}

fn is_sought_on(board: &mut Switchboard, link: LinkId) -> bool {
    received(board, link).contains(&FromAnchor::Seek(vec![PROGRAM]))
}

/// The program has served a user on `A`, who has gone.
fn with_past_user() -> Switchboard {
    let (mut board, user) = with_user();
    send(&mut board, A, USER, Frame::Release);
    board.hang_up(user);
    board
}

/// Each executor has a link of its own number, and each program is attached and has dialled.
fn with_fleet(executors: u64, programs: u64) -> (Switchboard, Vec<LinkId>, Vec<Slot>) {
    let mut board = Switchboard::default();
    board.allow(&Vec::from_iter((1..=executors).map(Boot)));
    (1..=executors).for_each(|it| assert!(board.open_link(LinkId(it), Boot(it))));
    let slots = Vec::from_iter((0..programs).map(|number| {
        let (link, id) = (LinkId(1 + number % executors), ProgramId(number));
        let spec = driftwood_protocol::Spec { id, ..Default::default() };
        let (access, holdings) = Default::default();
        board.handle_message(link, ToAnchor::attach(&spec, Epoch(1), access, holdings));
        received(&mut board, link);
        board.handle_message(link, ToAnchor::Frame(id, MODEL, open())).unwrap().slot
    }));
    (board, (1..=executors).map(LinkId).collect(), slots)
}

#[test]
fn a_first_user_costs_one_question_and_executors_are_asked_only_if_the_leader_is_late() {
    for is_answered in [true, false] {
        let mut board = switchboard();
        board.admit(PROGRAM).unwrap();
        assert_eq!(asked(&mut board), [(PROGRAM, true)]);
        board.admit(PROGRAM).unwrap();
        assert_eq!(asked(&mut board), []);
        board.handle_answer_timeout();
        if is_answered {
            board.handle_leaders_answer(PROGRAM, Fate::Live);
        }
        board.handle_answer_timeout();
        assert_eq!([A, B].map(|link| is_sought_on(&mut board, link)), [!is_answered; 2]);
        assert!(!board.awaits_answers());
    }
}

#[test]
fn a_program_is_sought_everywhere_if_the_leaders_answers_do_not_bring_it() {
    let mut board = switchboard();
    board.admit(PROGRAM).unwrap();
    for is_overdue in [false, true, true] {
        assert_eq!(round(&mut board, &[A, B]).len(), 1);
        board.handle_leaders_answer(PROGRAM, Fate::Live);
        assert_eq!(is_sought_on(&mut board, B), is_overdue);
    }
}

#[test]
fn any_number_of_users_of_a_removed_program_or_an_old_url_cost_one_question_and_leave_nothing() {
    for (fate, refusal) in [(Fate::Gone, Refusal::Ended), (Fate::Rotated(1), Refusal::UrlRotated)] {
        let mut board = switchboard();
        let first = board.admit(PROGRAM).unwrap();
        asked(&mut board);
        board.handle_leaders_answer(PROGRAM, fate);
        assert!(drain(&mut board, first).1.is_some());
        (0..100).for_each(|_| assert_eq!(board.admit(PROGRAM), Err(refusal)));
        assert_eq!(asked(&mut board), [], "a long sleeper would be woken");
        board.hang_up(first);
        (0..2).for_each(|_| assert_eq!(round(&mut board, &[A, B]), []));
        assert!(board.known_programs() == 0 && !is_sought_on(&mut board, A));
    }
}

#[test]
fn a_program_that_has_been_served_is_sought_when_it_leaves_or_its_link_closes() {
    let causes: [fn(&mut Switchboard); 3] = [
        |board| _ = board.handle_message(A, ToAnchor::Left(PROGRAM, Epoch(1))),
        |board| board.close_link(A),
        |board| board.allow(&[Boot(2)]),
    ];
    for cause in causes {
        let mut board = with_past_user();
        assert_eq!(round(&mut board, &[A, B]), []);
        cause(&mut board);
        assert_eq!(asked(&mut board), [(PROGRAM, false)]);
        (0..100).for_each(|_| assert_eq!(round(&mut board, &[A, B]).len(), 1));
        attach(&mut board, B, 2, Holdings::default());
        assert_eq!(round(&mut board, &[A, B]), []);
    }
}

#[test]
fn the_programs_of_an_executor_that_echoes_no_round_are_sought_though_its_link_is_open() {
    let (mut board, user) = with_user();
    (0..ECHO_LAG_MAX).for_each(|_| assert_eq!(round(&mut board, &[B]), []));
    (0..3).for_each(|_| assert_eq!(round(&mut board, &[B]).len(), 1));
    assert!(is_sought_on(&mut board, B));

    // If it is still there, it notices nothing.
    board.with(user, |stream| stream.write(b"hi"));
    assert!(received(&mut board, A).contains(&on(USER, data(0, b"hi"))));
    round(&mut board, &[A, B]);
    assert_eq!(round(&mut board, &[A, B]), []);
}

#[test]
fn a_long_sleeper_is_forgotten_once_every_link_has_echoed_and_its_users_serials_still_rise() {
    let mut board = with_past_user();
    board.handle_leaders_answer(PROGRAM, Fate::Stored(Epoch(1)));
    (0..100).for_each(|_| _ = round(&mut board, &[A]));
    assert_eq!(board.known_programs(), 1);
    (0..2).for_each(|_| _ = round(&mut board, &[A, B]));
    assert_eq!(board.known_programs(), 0);

    let mut successor = Switchboard::default();
    assert!(successor.load(board.save(), Vec::new()) && successor.open_link(B, Boot(2)));
    successor.admit(PROGRAM).unwrap();
    attach(&mut successor, B, 2, Holdings { accepted: 1, streams: vec![] });
    assert!(received(&mut successor, B).contains(&on(Serial::Ingress(2), open())));
}

#[test]
fn a_failed_program_is_kept_and_without_a_leader_its_users_are_still_turned_away() {
    let mut board = with_past_user();
    board.handle_leaders_answer(PROGRAM, Fate::Failed { epoch: Epoch(1), last_user: 0 });
    (0..100).for_each(|_| _ = round(&mut board, &[A, B]));
    let user = board.admit(PROGRAM).unwrap();
    assert_eq!(drain(&mut board, user).1, None, "it may have been retried");
    (0..2).for_each(|_| _ = round(&mut board, &[A, B]));
    assert!(drain(&mut board, user).1.is_some());
}

#[test]
fn programs_that_are_attached_cost_no_message_however_long_the_leader_is_lost() {
    let (mut board, links, _) = with_fleet(30, 4_000);
    board.allow_unlisted();
    board.handle_new_leader();
    assert_eq!(asked(&mut board), []);
    (0..100).for_each(|_| assert_eq!(round(&mut board, &links), []));
    let mut messages = links.iter().flat_map(|link| received(&mut board, *link));
    assert!(messages.all(|message| matches!(message, FromAnchor::Pong(_))));
}

#[test]
fn programs_that_nobody_waits_for_are_asked_about_a_page_at_a_time() {
    let (mut board, links, slots) = with_fleet(1, 4 * IDLE_PER_ROUND as u64);
    for slot in slots {
        board.with(slot, |stream| stream.orphan());
        board.hang_up(slot);
    }
    board.close_link(links[0]);
    let pages = [(); 4].map(|()| round(&mut board, &[]));
    assert!(pages.iter().all(|page| page.len() == IDLE_PER_ROUND));
    let named = BTreeSet::from_iter(pages.concat().iter().map(|it| it.program));
    assert_eq!(named.len(), board.known_programs());
}

#[test]
fn few_links_at_a_time_relay_questions_and_only_those_whose_executors_have_a_leader() {
    let (mut board, links, _) = with_fleet(300, 0);
    board.admit(PROGRAM).unwrap();
    let relays = |board: &mut Switchboard, echoing: &[LinkId]| {
        round(board, echoing);
        let relays = |it: &FromAnchor| matches!(it, FromAnchor::Inquire(_));
        Vec::from_iter(links.iter().copied().filter(|it| received(board, *it).iter().any(relays)))
    };
    let turns = Vec::from_iter((0..102).map(|_| relays(&mut board, &links)));
    assert!(turns.iter().all(|turn| turn.len() <= RELAYS_MAX));
    assert_eq!(BTreeSet::from_iter(turns.concat()).len(), links.len());

    for &link in &links {
        board.handle_message(link, ToAnchor::Ping { echo: Round(0), has_leader: link.0 == 200 });
    }
    (0..3).for_each(|_| assert_eq!(relays(&mut board, &[]), [LinkId(200)]));
    board.handle_leaders_answer(PROGRAM, Fate::Live);
    assert_eq!(relays(&mut board, &[]), []);
}

#[test]
fn an_unheard_anchor_asks_in_every_round_though_no_link_lasts() {
    let mut board = Switchboard::new(REQUEST_BYTES_DEFAULT, 1 << 20);
    board.allow(&[Boot(1)]);
    board.admit(PROGRAM).unwrap();
    (0..3).for_each(|_| _ = round(&mut board, &[]));
    for link in (1..20).map(LinkId) {
        assert!(board.open_link(link, Boot(1)));
        let ping = ToAnchor::Ping { echo: Round(0), has_leader: true };
        board.handle_message(link, ping);
        round(&mut board, &[link]);
        assert!(received(&mut board, link).iter().any(|it| matches!(it, FromAnchor::Inquire(_))));
    }
}

#[test]
fn a_relay_carries_each_question_once_a_round_in_lists_of_bounded_length() {
    use driftwood_protocol::control::LIST_ITEMS_MAX;
    let mut board = Switchboard::new(REQUEST_BYTES_DEFAULT, 1 << 20);
    board.allow(&[Boot(1)]);
    assert!(board.open_link(A, Boot(1)));
    let programs = Vec::from_iter((0..=LIST_ITEMS_MAX as u64).map(ProgramId));
    programs.iter().for_each(|id| _ = board.admit(*id).unwrap());
    (0..2).for_each(|_| _ = round(&mut board, &[A]));
    received(&mut board, A);
    round(&mut board, &[A]);
    let mut named = Vec::new();
    for message in received(&mut board, A) {
        if let FromAnchor::Inquire(some) = message {
            assert!(some.len() <= LIST_ITEMS_MAX);
            named.extend(some.iter().map(|it| it.program));
        }
    }
    assert_eq!(named, programs);
}

#[test]
fn users_who_come_before_their_programs_app_is_known_count_against_it_afterwards() {
    const DESCRIPTORS: usize = 1600;
    let mut board = Switchboard::new(1 << 30, DESCRIPTORS);
    board.allow(&[Boot(1)]);
    assert!(board.open_link(A, Boot(1)));
    let mut is_served = |id: usize, app: &str| {
        let (id, app) = (ProgramId(id as u64), app.to_owned());
        let user = board.admit(id).unwrap();
        let (spec, (access, holdings)) =
            (driftwood_protocol::Spec { id, app, ..Default::default() }, Default::default());
        board.handle_message(A, ToAnchor::attach(&spec, Epoch(1), access, holdings));
        drain(&mut board, user).1.map(|_| board.hang_up(user)).is_none()
    };
    let served = (1..DESCRIPTORS).filter(|id| is_served(*id, "crowd")).count();
    assert!((DESCRIPTORS / 2..DESCRIPTORS * 2 / 3).contains(&served), "{served}");
    assert!(is_served(0, "quiet"));
}

#[test]
fn a_failure_turns_away_only_the_users_who_came_before_the_question() {
    for is_retried in [false, true] {
        let mut board = with_past_user();
        let failed = |last_user| Fate::Failed { epoch: Epoch(1), last_user };
        board.handle_leaders_answer(PROGRAM, failed(0));
        let earlier = round(&mut board, &[A, B])[0];
        let user = board.admit(PROGRAM).unwrap();
        let own = board.poll_inquiries(Waker::noop())[0];
        board.handle_leaders_answer(PROGRAM, failed(earlier.last_user));
        board.handle_message(B, ToAnchor::Fates(vec![(PROGRAM, failed(earlier.last_user))]));
        assert_eq!(drain(&mut board, user).1, None);
        if is_retried {
            attach(&mut board, B, 2, Holdings { accepted: 1, streams: vec![] });
            assert!(received(&mut board, B).contains(&on(Serial::Ingress(2), open())));
        } else {
            board.handle_leaders_answer(PROGRAM, failed(own.last_user));
            assert!(drain(&mut board, user).1.is_some());
        }
    }
}
