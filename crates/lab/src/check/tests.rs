//! Each test plays a correct history up to a point, and then adds one violation.

use std::sync::Arc;

use super::*;
use crate::answer::Answer;
use crate::wire::{Delta, Done, Hello, Origin, Reply, ReplyBody, Stamp};
use crate::workload::{Range, Workload};

const EVENTS: u32 = 4;

/// A harness and its surroundings, in the middle of its first turn.
struct Play {
    history: History,
    now: Instant,
    stamp: Stamp,
    replies: u64,
    answer: Answer,
    request: Option<Attempt>,
}

fn answer(now: Instant) -> Answer {
    let workload = Workload {
        events_per_turn: Range(EVENTS, EVENTS),
        event_bytes: Range(40, 40),
        tool_call_share: 1.0,
        ..Workload::light(1)
    };
    Answer::new(&workload, 0, 1, now)
}

fn hello(instance: &str, turn: u64, busy: bool, events: u32) -> ReplyBody {
    ReplyBody::Hello(Hello { instance: instance.into(), turn, busy, events })
}

fn done(result: Option<&str>, error: Option<&str>) -> ReplyBody {
    ReplyBody::Done(Done { turn: 1, result: result.map(Into::into), error: error.map(Into::into) })
}

#[track_caller]
fn assert_breach(verdict: Verdict, breach: Breach) {
    assert_eq!(verdict.unwrap_err().breach, breach);
}

impl Play {
    fn new() -> Self {
        Self::under(Arc::default())
    }

    fn under(rules: Arc<Rules>) -> Self {
        Self::with(rules, false)
    }

    fn cut() -> Self {
        Self::with(Arc::default(), true)
    }

    fn with(rules: Arc<Rules>, is_cut: bool) -> Self {
        let now = Instant::now();
        let mut play = Self {
            history: History::new(rules),
            now,
            stamp: Stamp { output: 0, previous: 0, hash: 1 },
            replies: 0,
            answer: answer(now),
            request: None,
        };
        play.answer.is_cut = is_cut;
        play.history.handle_connect("anchor-0", now);
        play.send(hello("one", 0, false, 0)).unwrap();
        play.history.handle_ask(false, now);
        let request = play.attempt("model key");
        play.history.handle_model_request(&request, &play.answer, now).unwrap();
        play.request = Some(request);
        play
    }

    fn next_stamp(&mut self) -> Stamp {
        let Stamp { output, hash, .. } = self.stamp;
        let next = Stamp { output: output + 1, previous: hash, hash: rand::random() };
        std::mem::replace(&mut self.stamp, next)
    }

    fn attempt(&mut self, key: &str) -> Attempt {
        let origin = Origin { harness: 0, turn: 1, body_crc: Some(7), stamp: self.next_stamp() };
        Attempt { origin, key: Some(key.into()), content: 1, body_crc: 7, prompt: Vec::new() }
    }

    fn reply(&mut self, body: ReplyBody) -> Reply {
        self.replies += 1;
        Reply { n: self.replies - 1, stamp: self.next_stamp(), body }
    }

    fn send(&mut self, body: ReplyBody) -> Verdict {
        let reply = self.reply(body);
        self.history.handle_reply(&reply, self.now)
    }

    fn delta(&self, index: u32, text: &str) -> ReplyBody {
        ReplyBody::Delta(Delta { answer: self.answer.id.clone(), index, text: text.into() })
    }

    fn event(&mut self, index: u32) -> Verdict {
        self.send(self.delta(index, self.answer.text(index)))
    }

    fn stream(&mut self, events: std::ops::Range<u32>) {
        events.for_each(|index| _ = self.event(index).unwrap());
    }

    fn tool(&mut self, attempt: &Attempt, result: Option<&str>) -> Verdict {
        self.history.handle_tool_request(attempt, result, self.now)
    }

    fn ask_model_again(&mut self) -> Verdict {
        self.answer = answer(self.now);
        self.history.handle_model_request(self.request.as_ref().unwrap(), &self.answer, self.now)
    }

    fn expect_death(&mut self, anchor: &str) {
        self.history.handle_expected_death(anchor, self.now);
    }

    fn reconnect(&mut self) {
        self.expect_death("anchor-0");
        self.history.handle_disconnect(None, "reset", self.now).unwrap();
        self.history.handle_connect("anchor-1", self.now);
        self.replies = 0;
    }
}

#[test]
fn an_honest_turn_with_a_retried_tool_call_passes() {
    let mut play = Play::new();
    play.stream(0..EVENTS);
    let call = play.attempt("tool key");
    play.tool(&call, None).unwrap();
    play.tool(&call, Some("42")).unwrap();
    play.send(done(Some("42"), None)).unwrap();
    play.send(ReplyBody::Audited {}).unwrap();
}

#[test]
fn a_request_may_overtake_earlier_messages_to_the_user_but_not_contradict_them() {
    for lie in [0, 1] {
        let mut play = Play::new();
        let mut slow = play.reply(play.delta(0, play.answer.text(0)));
        let call = play.attempt("tool key");
        play.tool(&call, Some("42")).unwrap();
        slow.stamp.hash ^= lie;
        let verdict = play.history.handle_reply(&slow, play.now);
        assert_eq!(verdict.err().map(|v| v.breach), (lie == 1).then_some(Breach::Fork));
    }
}

#[test]
fn an_output_from_another_past_is_a_fork_even_if_its_text_is_right() {
    let mut play = Play::new();
    play.stream(0..2);
    play.stamp.previous ^= 1;
    assert_breach(play.event(2), Breach::Fork);
}

#[test]
fn a_missing_message_is_a_gap() {
    let mut play = Play::new();
    play.reply(ReplyBody::Audited {});
    assert_breach(play.event(0), Breach::Gap);
}

#[test]
fn a_repeated_message_is_a_duplicate() {
    let mut play = Play::new();
    let reply = play.reply(play.delta(0, play.answer.text(0)));
    play.history.handle_reply(&reply, play.now).unwrap();
    assert_breach(play.history.handle_reply(&reply, play.now), Breach::Duplicate);
}

#[test]
fn an_event_lost_or_repeated_before_the_harness_is_recognised_by_its_text() {
    for (sent, breach) in [(0, Breach::Duplicate), (2, Breach::Gap), (99, Breach::Corruption)] {
        let mut play = Play::new();
        play.stream(0..1);
        assert_breach(play.send(play.delta(1, play.answer.text(sent))), breach);
    }
}

#[test]
fn an_answer_that_ends_early_is_a_gap() {
    let mut play = Play::new();
    play.stream(0..EVENTS - 1);
    assert_breach(play.send(done(None, None)), Breach::Gap);
}

#[test]
fn an_output_that_reached_nobody_is_a_gap_at_the_end() {
    let mut play = Play::new();
    play.next_stamp();
    assert_breach(play.send(ReplyBody::Audited {}), Breach::Gap);
}

#[test]
fn notes_are_acknowledged_once_each_and_in_order() {
    for (second_ack, breach) in [("a", Breach::Duplicate), ("c", Breach::Gap)] {
        let mut play = Play::new();
        for note in ["a", "b", "c"] {
            play.history.handle_note(note.into(), play.now);
        }
        play.send(ReplyBody::Ack { text: "a".into() }).unwrap();
        assert_breach(play.send(ReplyBody::Ack { text: second_ack.into() }), breach);
    }
}

#[test]
fn only_the_recent_death_of_its_own_anchor_excuses_a_lost_connection() {
    let mut play = Play::new();
    play.expect_death("anchor-1");
    assert_breach(play.history.handle_disconnect(None, "", play.now), Breach::Reset);
    play.expect_death("anchor-0");
    let later = play.now + 2 * STALL_LIMIT;
    assert_breach(play.history.handle_disconnect(None, "", later), Breach::Reset);
    play.history.handle_disconnect(None, "", play.now).unwrap();
}

#[test]
fn a_failed_turn_is_a_reset_unless_its_own_anchor_died() {
    let mut play = Play::new();
    play.expect_death("anchor-1");
    assert_breach(play.send(done(None, Some("EOF"))), Breach::Reset);
    let mut play = Play::new();
    play.reconnect();
    play.send(hello("one", 1, true, 0)).unwrap();
    play.send(done(None, Some("EOF"))).unwrap();
}

#[test]
fn a_refusal_for_lack_of_room_is_counted_before_the_first_greeting_and_a_breach_after_it() {
    let (mut play, text) = (Play::new(), "there is no room for another turn just now");
    let mut new = History::default();
    new.handle_refusal("anchor-0", 503, text, play.now).unwrap();
    assert_eq!(new.counts.refusals, 1);
    assert_breach(new.handle_refusal("anchor-0", 503, "", play.now), Breach::Reset);
    assert_breach(play.history.handle_refusal("anchor-0", 503, text, play.now), Breach::Reset);
}

#[test]
fn a_user_may_be_turned_away_only_with_503_and_only_by_an_anchor_that_is_going() {
    let mut play = Play::new();
    play.expect_death("anchor-0");
    play.history.handle_refusal("anchor-0", 503, "", play.now).unwrap();
    let later = play.now + STALL_LIMIT;
    for (anchor, status, at) in
        [("anchor-1", 503, play.now), ("anchor-0", 410, play.now), ("anchor-0", 503, later)]
    {
        assert_breach(play.history.handle_refusal(anchor, status, "", at), Breach::Reset);
    }
}

#[test]
fn not_even_an_anchors_death_excuses_denying_a_request_that_arrived() {
    for (events, breach) in [(0, Some(Breach::FalseDenial)), (EVENTS, None)] {
        let mut play = Play::new();
        play.stream(0..events);
        play.expect_death("anchor-0");
        let verdict = play.send(done(None, Some("the request was not sent")));
        assert_eq!(verdict.err().map(|violation| violation.breach), breach);
    }
}

#[test]
fn an_answer_dies_with_the_anchor_that_its_user_has_just_left_and_with_no_other() {
    for (dying, breach) in [("anchor-0", None), ("anchor-2", Some(Breach::Reset))] {
        let mut play = Play::new();
        play.history.handle_vanishing(play.now);
        play.expect_death(dying);
        play.history.handle_connect("anchor-1", play.now);
        play.replies = 0;
        play.send(hello("one", 1, true, 0)).unwrap();
        assert_eq!(play.send(done(None, Some("EOF"))).err().map(|it| it.breach), breach);
    }
}

#[test]
fn an_anchors_death_excuses_nothing_after_its_restart() {
    let mut play = Play::new();
    play.reconnect();
    play.now += Duration::from_secs(1);
    play.history.handle_connect("anchor-0", play.now);
    assert_breach(play.history.handle_disconnect(None, "", play.now), Breach::Reset);
}

#[test]
fn an_anchors_death_excuses_one_repeated_effect_of_its_own_user() {
    let mut play = Play::new();
    play.expect_death("anchor-1");
    assert_breach(play.ask_model_again(), Breach::SecondModelRequest);
    let mut play = Play::new();
    play.reconnect();
    play.ask_model_again().unwrap();
    assert_breach(play.ask_model_again(), Breach::SecondModelRequest);
}

#[test]
fn a_tool_call_that_was_answered_does_not_come_again() {
    let mut play = Play::new();
    let call = play.attempt("tool key");
    play.tool(&call, Some("42")).unwrap();
    assert_breach(play.tool(&call, Some("43")), Breach::Duplicate);
}

#[test]
fn an_answer_that_the_model_broke_off_must_arrive_up_to_there_and_then_fail() {
    for (events, error, breach) in [
        (EVENTS, Some("EOF"), None),
        (EVENTS - 1, Some("EOF"), Some(Breach::Reset)),
        (EVENTS, None, Some(Breach::CleanClose)),
    ] {
        let mut play = Play::cut();
        play.stream(0..events);
        assert_eq!(play.send(done(None, error)).err().map(|v| v.breach), breach);
    }
}

#[test]
fn a_lost_connection_excuses_only_the_outputs_that_went_to_it() {
    for is_lost_later in [false, true] {
        let mut play = Play::new();
        play.next_stamp();
        play.reconnect();
        play.send(hello("one", 1, true, 1)).unwrap();
        if is_lost_later {
            play.next_stamp();
        }
        assert_eq!(play.send(ReplyBody::Audited {}).is_err(), is_lost_later);
    }
}

#[test]
fn a_dead_anchor_must_not_look_like_a_clean_close_to_either_side() {
    let mut play = Play::new();
    play.expect_death("anchor-0");
    assert_breach(play.history.handle_disconnect(Some(1000), "", play.now), Breach::CleanClose);
    assert_breach(play.send(ReplyBody::Lost { clean: true }), Breach::CleanClose);
}

#[test]
fn a_user_who_reconnects_picks_up_where_the_harness_is() {
    let mut play = Play::new();
    play.stream(0..1);
    play.reconnect();
    play.next_stamp();
    play.send(hello("one", 1, true, 2)).unwrap();
    play.stream(2..EVENTS);
}

#[test]
fn a_harness_that_forgot_what_its_user_saw_has_forked() {
    for forgetful in [hello("two", 1, true, 2), hello("one", 1, true, 1), hello("one", 0, false, 0)]
    {
        let mut play = Play::new();
        play.stream(0..2);
        play.reconnect();
        assert_breach(play.send(forgetful), Breach::Fork);
    }
}

#[test]
fn a_retry_may_change_neither_key_nor_content() {
    let changes: [fn(&mut Attempt); 2] =
        [|call| call.key = Some("other".into()), |call| call.content += 1];
    for change in changes {
        let mut play = Play::new();
        let mut call = play.attempt("tool key");
        play.tool(&call, None).unwrap();
        change(&mut call);
        assert_breach(play.tool(&call, None), Breach::ChangedEffect);
    }
}

#[test]
fn an_effect_needs_a_key_of_its_own() {
    for key in [None, Some("model key".into())] {
        let mut play = Play::new();
        let call = Attempt { key, ..play.attempt("") };
        assert_breach(play.tool(&call, None), Breach::ChangedEffect);
    }
}

#[test]
fn a_damaged_request_is_corruption() {
    let mut play = Play::new();
    let call = Attempt { body_crc: 8, ..play.attempt("tool key") };
    assert_breach(play.tool(&call, None), Breach::Corruption);
}

#[test]
fn an_effect_that_must_never_be_retried_is_not() {
    let mut play = Play::under(Arc::new(Rules { at_most_once: true, ..Rules::default() }));
    let call = play.attempt("tool key");
    play.tool(&call, None).unwrap();
    assert_breach(play.tool(&call, None), Breach::Duplicate);
}

#[test]
fn a_result_that_no_tool_gave_is_a_fork() {
    let mut play = Play::new();
    play.stream(0..EVENTS);
    assert_breach(play.send(done(Some("made up"), None)), Breach::Fork);
}

#[test]
fn the_model_is_not_asked_twice_while_anchors_live() {
    assert_breach(Play::new().ask_model_again(), Breach::SecondModelRequest);
}

#[test]
fn two_answers_are_not_spliced_even_after_an_anchor_died() {
    let mut play = Play::new();
    play.stream(0..1);
    let first = play.answer.clone();
    play.expect_death("anchor-0");
    play.ask_model_again().unwrap();
    let second = std::mem::replace(&mut play.answer, first);
    play.stream(1..2);
    play.answer = second;
    assert_breach(play.event(2), Breach::Fork);
}

#[test]
fn a_stall_is_caught_whether_or_not_it_ends() {
    let mut play = Play::new();
    play.stream(0..1);
    play.now = play.answer.due(1) + STALL_LIMIT;
    play.history.handle_tick(play.now).unwrap();
    play.now += Duration::from_millis(1);
    assert_breach(play.history.handle_tick(play.now), Breach::Stall);
    assert_breach(play.event(1), Breach::Stall);
}

#[test]
fn a_stall_counts_from_when_the_quorum_is_back_but_a_ping_needs_none() {
    let mut play = Play::new();
    play.history.handle_quorum(Quorum::Lost);
    play.now += 2 * STALL_LIMIT;
    play.history.handle_tick(play.now).unwrap();
    play.history.handle_quorum(Quorum::BackSince(play.now));
    play.history.handle_tick(play.now + STALL_LIMIT).unwrap();
    let too_late = play.now + STALL_LIMIT + Duration::from_millis(1);
    assert_breach(play.history.handle_tick(too_late), Breach::Stall);

    play.history.handle_quorum(Quorum::Lost);
    play.history.handle_ping(play.now);
    assert_breach(play.history.handle_tick(too_late), Breach::Stall);
}

#[test]
fn a_backlog_is_timed_from_when_each_event_was_due() {
    let mut play = Play::new();
    play.now += Duration::from_secs(1);
    let waits = [0, 1, 2].map(|index| play.event(index).unwrap().unwrap().length().as_millis());
    assert_eq!(waits, [1000, 995, 990]);
}

#[test]
fn a_user_who_is_not_reading_is_not_stalled() {
    let mut play = Play::new();
    play.now += 2 * STALL_LIMIT;
    play.history.handle_reading_pause(play.now);
    let wait = play.event(0).unwrap().unwrap();
    assert_eq!((wait.kind, wait.length()), (WaitKind::Unread, Duration::ZERO));
}

#[test]
fn two_harnesses_may_not_draw_the_same_entropy() {
    let rules = Arc::<Rules>::default();
    let play = Play::under(rules.clone());
    let twin = Reply { n: 0, stamp: play.stamp, body: hello("one", 0, false, 0) };
    assert_breach(History::new(rules).handle_reply(&twin, play.now), Breach::SharedEntropy);
}

#[test]
fn the_harnesss_own_alarm_is_passed_on() {
    assert_breach(Play::new().send(ReplyBody::Alarm("time went back".into())), Breach::Alarm);
}
