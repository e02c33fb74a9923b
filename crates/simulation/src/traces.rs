//! Programs keep a history amid any faults. Their traces must agree with what peers saw, and hide no gap.

use std::time::Duration;

use driftwood_controller::{Answer, Command, Handle};
use driftwood_protocol::ProgramId;
use driftwood_protocol::trace::{
    Findings, Listing, Poll, Question, Reader, Reading, Selection, Unread,
};
use driftwood_protocol::turn::TurnNumber;

use crate::guest::{Kind, Record};
use crate::operator::Operator;
use crate::world::{chance, now, sleep, tally, violate};

/// A program with more has only this many read, since each is a replay.
const TURNS_READ_MAX: usize = 40;
/// A last checkpoint, `keep`, and a round of housekeeping.
const EXPIRED_WITHIN: Duration = Duration::from_secs(700);

/// What the apps' manifests ask for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Keeping {
    Nothing,
    Briefly,
    ForGood,
}

impl Keeping {
    pub fn manifest(self) -> &'static str {
        match self {
            Self::Nothing => "",
            Self::Briefly => "history.keep = '8s'",
            // A point is begun every few seconds, or once a day.
            Self::ForGood if chance::one_in(2) => "history.keep = '20m'",
            Self::ForGood => "history.keep = '8d'",
        }
    }
}

/// Reads traces whatever is going on, which must disturb nothing.
pub async fn keep_reading(operator: Operator) {
    let read = async {
        loop {
            sleep(chance::millis(0..2_000)).await;
            let Some((name, _)) = operator.any_program() else { continue };
            let question = Question::Turn(TurnNumber(chance::within(1..30)));
            let poll = Poll { reading: chance::bits(), question, offset: 0 };
            operator.attempt(Command::ReadPast(name, poll, Reader::default())).await;
        }
    };
    operator.faults_over.run_until_cancelled(read).await;
}

/// The faults are over, and the users have gone.
pub async fn judge(operator: &Operator) {
    let keeping = operator.cluster.history().keeping;
    for (name, user) in operator.programs().into_iter().filter(|_| keeping != Keeping::Nothing) {
        // A fork begins with its parent's count of turns.
        let must_be_whole = keeping == Keeping::ForGood && name.starts_with('p');
        judge_program(operator, &name, user.program, must_be_whole).await;
        let keys = segments(operator, user.program);
        if !keys.is_empty() && chance::one_in(3) {
            operator.cluster.objects.damage(&chance::pick(&keys), chance::one_in(2));
            let has_gap = !list(operator, &name).await.gaps.is_empty();
            tally(if has_gap { "lost segments told of" } else { "lost segments that were spare" });
        }
    }
    let began = now();
    for (name, user) in operator.programs().into_iter().filter(|_| keeping == Keeping::Briefly) {
        let is_due = |key: &String| {
            let has_way_back =
                !operator.cluster.history().subject(user.program).upgrades.is_empty();
            !(has_way_back && operator.cluster.hand_over_segments(user.program).contains(key))
        };
        while let Some(key) = segments(operator, user.program).into_iter().find(is_due) {
            if now() > began + EXPIRED_WITHIN {
                violate(format!("leak: `{key}` of {name} outlives its `keep`"));
            }
            sleep(Duration::from_secs(1)).await;
        }
        tally("histories expired");
    }
}

fn segments(operator: &Operator, program: ProgramId) -> Vec<String> {
    let keys = operator.cluster.objects.keys(&program.prefix()).into_iter();
    keys.filter(|it| it.contains("/records-")).collect()
}

async fn judge_program(operator: &Operator, name: &str, program: ProgramId, must_be_whole: bool) {
    let Listing { mut turns, gaps, .. } = list(operator, name).await;
    let must_be_whole = must_be_whole && !operator.cluster.history().subject(program).is_damaged;
    if let Some(gap) = gaps.first().filter(|_| must_be_whole) {
        violate(format!("lost history: {name} lacks {gap:?}"));
    }
    let mut reads_all = turns.len() <= TURNS_READ_MAX;
    while turns.len() > TURNS_READ_MAX {
        turns.swap_remove(usize::try_from(chance::within(0..turns.len() as u64)).unwrap_or(0));
    }
    let (mut identity, mut sent) = (None, Vec::<u8>::new());
    for turn in turns {
        let transcript = match ask(operator, name, Question::Turn(turn.number)).await {
            Ok(Findings::Turn(_, transcript)) => transcript,
            // What such a processor has computed, no other repeats.
            Err(Unread::Diverged(_))
                if operator.cluster.history().subject(program).has_run_on_faulty_processor =>
            {
                tally("turns that a faulty processor has spoilt");
                reads_all = false;
                continue;
            }
            why if must_be_whole => {
                return violate(format!("lost history: {name}, {turn:?}: {why:?}"));
            }
            _ => continue,
        };
        tally("turns read");
        let calls = transcript.exchanges.iter().map(|it| it.call);
        if !calls.eq(turn.calls.iter().map(|it| it.call)) {
            violate(format!("false trace: {name} lists {turn:?}, and shows {transcript:?}"));
        }
        let output = transcript.messages.iter().filter(|it| !it.is_input).map(|it| &it.content);
        let said = output.clone().chain(transcript.exchanges.iter().map(|it| &it.request));
        for (record, _) in said.filter_map(|it| Record::parse(&it.body)) {
            match operator.cluster.history().record(record.identity, record.serial) {
                Some(seen) if seen != record => {
                    violate(format!("false trace: {name} shows {record:x?}, and sent {seen:x?}"));
                }
                Some(_) => tally("records traced"),
                None => {}
            }
            identity = Some(record.identity);
        }
        sent.extend(output.flat_map(|it| &it.body));
    }
    if let Some(identity) = identity.filter(|_| must_be_whole && reads_all) {
        // A guest may accept before it has the handshake, and its frames then count as one long body.
        let is_sent = |it: &Record| sent.windows(8).any(|bytes| bytes == it.entropy.to_le_bytes());
        // A long echo may be written over several turns, and between them.
        let is_short =
            |it: &Record| matches!(it.kind, Kind::Asked | Kind::TimerFired | Kind::Closing);
        let seen = operator.cluster.history().records_of(identity).into_iter().filter(is_short);
        for record in seen.filter(|it| !is_sent(it)) {
            violate(format!("false trace: no turn of {name} has {record:x?}"));
        }
        tally("traces found whole");
    }
}

/// Each number up to the last must be listed, or be in a gap.
async fn list(operator: &Operator, name: &str) -> Listing {
    let question = Question::Turns(Selection::from_turn(TurnNumber(1)));
    let Ok(Findings::Turns(listing)) = ask(operator, name, question).await else {
        unreachable!("a listing tells of what it cannot read");
    };
    let mut expected = 1;
    for turn in &listing.turns {
        let skipped = (TurnNumber(expected), Some(TurnNumber(turn.number.0 - 1)));
        if turn.number.0 != expected && listing.gaps.iter().all(|it| (it.first, it.last) != skipped)
        {
            violate(format!("false trace: {name} goes from turn {expected} to {}", turn.number));
        }
        expected = turn.number.0 + 1;
    }
    listing
}

async fn ask(operator: &Operator, name: &str, question: Question) -> Result<Findings, Unread> {
    let read = async |leader: Handle| {
        let mut reading = Reading::new(question.clone(), chance::bits());
        loop {
            let command = Command::ReadPast(name.to_owned(), reading.poll.clone(), reading.reader);
            let Answer::PastRead(reader, polled) = leader.command(command).await? else {
                unreachable!("nothing else answers a poll");
            };
            if let Some(answer) = reading.handle_reply(reader, polled) {
                return Ok(answer);
            }
        }
    };
    operator.retry("read a trace", read).await
}
