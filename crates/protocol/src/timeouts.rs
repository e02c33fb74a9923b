//! The timeouts that one node sets and another relies on, and how they must relate.
//!
//! None of them matters for safety. They decide when a failover is tried, and so how long users
//! stall. A timeout that concerns one file alone stays in that file.

use std::time::Duration;

const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

// What users are promised, and what we aim for.

/// How often a node tells the leader which ports it has.
pub const ANNOUNCE_PORTS_EVERY: Duration = Duration::from_secs(30);

/// No failure that the cluster can bear stalls a connection for longer.
pub const STALL_MAX: Duration = ms(30_000);
/// The aim for an executor that freezes or loses power.
const FROZEN_STALL_GOAL: Duration = ms(500);
/// The aim for an executor that is cut off from the journal alone.
const CUT_OFF_STALL_GOAL: Duration = ms(1_500);
/// What those aims leave for the seal, the commit and the rest of a restore that has begun.
const FAILOVER_BUDGET: Duration = ms(200);

// Drafts.

/// Drafts are rare only while an heir's idle cores could load and replay in this time all that it would get from one rack.
pub const REPLAY_BUDGET: Duration = ms(150);
/// The furthest apart that they are even then.
pub const DRAFT_AGE_MAX: Duration = ms(7_000);
/// How long a standby keeps the chunks that it is forwarded, by the owner's clock, which stops when that dies.
pub const FORWARDED_KEPT_FOR: Duration = ms(8_000);

// An executor's silence.

/// How often an executor sends a heartbeat.
pub const HEARTBEAT_EVERY: Duration = ms(25);
/// How often each end of a control connection says something on it: an executor its vitals, and the
/// leader its term.
pub const VITALS_EVERY: Duration = ms(250);
/// How often the leader looks at its nodes. A silence counts only as far as these ticks keep coming.
pub const TICK: Duration = ms(50);
/// An executor that has been silent for longer gets no new programs, and its standbys begin to
/// restore those that it has.
pub const SUSPECT_AFTER: Duration = ms(100);
/// An executor that has been silent for longer is evicted, unless the operator has set another time.
pub const EVICT_AFTER: Duration = ms(250);
/// The least that the operator may set.
pub const EVICT_AFTER_MIN: Duration = ms(200);

// A silence that may be the leader's own fault.

/// The timeout for a node whose silence began with most others', or with a pause of the leader.
pub const EVICT_IN_DOUBT_AFTER: Duration = ms(10_000);
/// How long that doubt outlasts its cause, unless the node connects afresh.
pub const DOUBT_LASTS: Duration = ms(2_500);
/// A gap between the leader's ticks that may have made nodes hang up on it.
pub const LEADER_PAUSE: Duration = ms(700);

// An executor's log.

/// How often an idle log gets an entry. It dates a failure, and is how a zombie learns of its seal.
pub const LOG_REFRESH: Duration = ms(500);
/// How often a log that is waiting for a commit checks that it can still connect to the journal.
pub const LOG_PROBE_EVERY: Duration = ms(150);
/// A log that has waited longer, for a commit or for such a connection, is late with it.
pub const LOG_SLOW_AFTER: Duration = ms(250);
/// Like [`SUSPECT_AFTER`], for a log that gets neither, while most others get one or the other.
pub const LOG_SUSPECT_AFTER: Duration = ms(850);
/// Like [`EVICT_AFTER`], for the same.
pub const LOG_EVICT_AFTER: Duration = ms(1_000);
/// How long one executor may lack what others have: a commit, an anchor, or a store. This is how far
/// apart they may be in getting over trouble that they shared.
pub const LAG_MAX: Duration = ms(5_000);

// Restores, wakes and orders.

/// One that has finished no step for this long is reported, and its programs are tried on another executor.
pub const STALLED_AFTER: Duration = ms(8_000);
/// How often an executor names the programs that it has files of, and no duty to.
pub const LEFTOVERS_EVERY: Duration = ms(20_000);

// An executor's load.

/// Every timeout for an executor that keeps being paused while most others do too. Its programs would
/// be no better off elsewhere.
pub const EVICT_STARVED_AFTER: Duration = ms(20_000);

// Control connections.

/// A node hangs up on a leader that has been silent for longer, and looks for another.
pub const LEADER_SILENCE_MAX: Duration = ms(1_000);
/// How long a node waits for one controller to answer.
pub const CONTROL_DIAL_TIMEOUT: Duration = ms(2_000);
/// How long it waits before it dials that controller again.
pub const CONTROL_REDIAL: Duration = ms(50);
/// How often a follower tells each node that it is still there. A node that has a leader dials a controller
/// that is down just as often.
pub const FOLLOWING_EVERY: Duration = ms(1_000);
/// Heartbeats stop counting for an executor that has said nothing on a control connection for
/// longer, since it cannot be given orders.
pub const CONTROL_SILENCE_MAX: Duration = ms(3_000);
/// The leader frees the socket of a connection that has been silent, or unread, for this long.
pub const SESSION_SILENCE_MAX: Duration = ms(60_000);

// Anchors.

/// A request that has waited this long for a turn is refused. Its user is promised an answer within 5 s.
pub const ADMISSION_WAIT_MAX: Duration = ms(4_000);
/// The same for one that a flooded program has no time for. The rest of a stall is for the requests ahead of it.
pub const FLOODED_WAIT_MAX: Duration = ms(10_000);
/// And for one that a guest has not accepted, as it is still serving those that came before.
pub const UNACCEPTED_WAIT_MAX: Duration = ms(20_000);
/// How long that user is told to wait before it tries again.
pub const RETRY_AFTER: Duration = ms(1_000);
/// An executor's share of a program's `max_delay`, and so what anchors leave of it. For this long at most, an answer
/// waits for others to share its log entry.
pub const EXECUTOR_GATHERS: Duration = ms(3);
/// How long an executor waits for an anchor's machine to accept a connection.
pub const LINK_CONNECT_MAX: Duration = ms(2_000);
/// How long any listener gives a caller to authenticate, and so how long an executor then waits for an anchor.
pub const HANDSHAKE_MAX: Duration = ms(10_000);
/// How often an executor pings an anchor.
pub const KEEPALIVE: Duration = ms(1_000);
/// Either end hangs up on a link that has been silent for longer.
pub const LINK_SILENCE_MAX: Duration = ms(3_000);
/// How often each end of a link pads a message, so that even a quiet link breaks if its path loses large packets.
pub const LINK_PADDED_EVERY: Duration = ms(3_500);
/// A link that breaks sooner after it was made may have carried nothing.
pub const LINK_STEADY_AFTER: Duration = ms(5_000);
/// An executor that has had no link for this long takes answers that can be resumed to another anchor.
pub const ANSWERS_MOVE_AFTER: Duration = ms(1_500);
/// An executor that has then had no lasting link for this long takes repeatable effects to another anchor.
pub const AWAY_AFTER: Duration = ms(17_000);
/// An executor that has had no link for this long breaks what a program has opened there, if the program has a user
/// at another anchor. That user cannot wait for the verdict.
pub const OVERDUE_AFTER: Duration = ms(24_000);
/// How often an anchor asks again about the programs that are not attached to it.
pub const INQUIRY_PERIOD: Duration = ms(500);
/// Before one is moved to an executor that reaches the anchor, that must have asked for this long, with no
/// longer gap.
pub const INQUIRIES_SPAN: Duration = ms(1_200);
/// How often an anchor sends its vitals, having no heartbeats.
pub const ANCHOR_VITALS_EVERY: Duration = ms(100);
/// The reports of an anchor that has been silent for longer are not relied on.
pub const ANCHOR_SUSPECT_AFTER: Duration = ms(300);
/// An anchor is declared dead once neither the leader nor any executor has reached it for longer. That
/// resets its connections, so all of the allowed stall is waited out first.
pub const ANCHOR_SILENCE_MAX: Duration = ms(31_000);
/// Or once no executor has a lifeline to it, and its port has also refused connections for longer.
pub const ANCHOR_REFUSED_MAX: Duration = ms(5_000);
/// How often an executor replaces a lifeline, since a NAT forgets an idle connection without a word.
pub const LIFELINE_RENEW_EVERY: Duration = ms(60_000);
/// An anchor closes a lifeline that is older. Its executor's machine may have gone.
pub const LIFELINE_AGE_MAX: Duration = ms(120_000);
/// How long an anchor stands still for the process that is to replace it, before it goes on itself.
pub const HANDOVER_MAX: Duration = ms(2_000);
/// The most that is added to that for copying what waits in its streams.
pub const HANDOVER_COPYING_MAX: Duration = ms(14_000);

// The leader's lease.

/// How often the leader says something to each follower.
pub const FOLLOWER_PING_EVERY: Duration = ms(100);
/// While the leader and another controller have heard each other within this time, the lease is
/// neither renewed nor read for that one's sake. Each of those is a quorum write.
pub const FOLLOWER_CONTACT_MAX: Duration = ms(200);
/// How often the leader renews it even so, to learn that it has been deposed or cut off.
pub const LEASE_CONFIRM_EVERY: Duration = ms(5_000);
/// How often it does otherwise.
pub const LEASE_RENEW_EVERY: Duration = ms(250);
/// How often a controller that is not in contact reads it.
pub const LEASE_POLL_EVERY: Duration = ms(100);
/// It claims the lease once the leader has neither renewed it nor said anything at all for this long.
pub const SILENT_LEASE_EXPIRES_AFTER: Duration = ms(500);
/// The same for a leader that speaks without saying that all is well, or that it has never heard.
pub const LEASE_EXPIRES_AFTER: Duration = ms(1_500);
/// A leader that can do no good for this long makes way for another.
pub const RESIGN_AFTER: Duration = ms(5_000);
/// The same for a problem that it has had since its election. That is probably an outage, through
/// which the controllers take turns at this pace.
pub const RESIGN_AFTER_INHERITED: Duration = ms(15_000);
/// How long the leader waits for the empty write by which it tests the checkpoint store.
pub const STORE_TRIAL_TIMEOUT: Duration = ms(4_000);

/// Fails the build unless `terms` add up to at most `limit`.
const fn fits(terms: &[Duration], limit: Duration, why: &str) {
    match terms {
        [] => {}
        [first, rest @ ..] => fits(rest, limit.checked_sub(*first).expect(why), why),
    }
}

const _: () = {
    fits(&[SUSPECT_AFTER, REPLAY_BUDGET], EVICT_AFTER, "a replay must be over by the verdict");
    fits(&[DRAFT_AGE_MAX, ms(1_000)], FORWARDED_KEPT_FOR, "a draft needs time to arrive");

    fits(&[HEARTBEAT_EVERY; 4], SUSPECT_AFTER, "two lost heartbeats must raise no suspicion");
    fits(&[HEARTBEAT_EVERY; 8], EVICT_AFTER_MIN, "six lost heartbeats must evict nobody");
    fits(
        &[TICK, TICK],
        SUSPECT_AFTER,
        "vitals must be asked for before a lack of UDP makes a suspect",
    );
    fits(&[SUSPECT_AFTER, TICK, TICK], EVICT_AFTER_MIN, "a shared silence must be seen in time");
    fits(&[EVICT_AFTER_MIN], EVICT_AFTER, "the default must be a valid setting");
    fits(&[EVICT_AFTER, TICK, FAILOVER_BUDGET], FROZEN_STALL_GOAL, "the goal would be missed");

    fits(
        &[LEADER_PAUSE, VITALS_EVERY, TICK],
        LEADER_SILENCE_MAX,
        "the leader must notice every pause that makes a node hang up",
    );
    fits(
        &[CONTROL_DIAL_TIMEOUT, CONTROL_REDIAL, TICK],
        DOUBT_LASTS,
        "every node that can come back must have had the time to",
    );
    fits(
        &[CONTROL_DIAL_TIMEOUT, CONTROL_REDIAL, VITALS_EVERY],
        CONTROL_SILENCE_MAX,
        "an executor must get a second try at connecting again",
    );
    fits(&[RESIGN_AFTER, DOUBT_LASTS], EVICT_IN_DOUBT_AFTER, "a cut-off leader must resign first");

    fits(
        &[LOG_REFRESH, LOG_SLOW_AFTER, HEARTBEAT_EVERY],
        LOG_SUSPECT_AFTER,
        "idle executors must report an outage before a busy one is blamed for it",
    );
    fits(&[LOG_PROBE_EVERY, TICK, TICK], LOG_SLOW_AFTER, "a journal within reach must look so");
    fits(&[LOG_SUSPECT_AFTER, TICK, TICK], LOG_EVICT_AFTER, "standbys need a head start");
    fits(
        &[LOG_EVICT_AFTER, HEARTBEAT_EVERY, TICK, TICK, FAILOVER_BUDGET],
        CUT_OFF_STALL_GOAL,
        "the goal would be missed",
    );

    fits(
        &[STALLED_AFTER, LAG_MAX, FAILOVER_BUDGET],
        STALL_MAX,
        "an executor that follows no orders must lose its programs in time",
    );
    fits(
        &[LAG_MAX, STALLED_AFTER, STALLED_AFTER, LAG_MAX],
        STALL_MAX,
        "after a failover, a restore may stall on two executors and still be in time on a third",
    );

    fits(&[EVICT_STARVED_AFTER, STALLED_AFTER], STALL_MAX, "starved heirs need time too");

    fits(
        &[LINK_SILENCE_MAX, KEEPALIVE],
        LINK_STEADY_AFTER,
        "a silent link must not count as steady",
    );
    fits(
        &[LINK_CONNECT_MAX, HANDSHAKE_MAX, LINK_CONNECT_MAX],
        AWAY_AFTER,
        "effects must outwait a dial that hangs",
    );
    fits(&[KEEPALIVE; 3], LINK_SILENCE_MAX, "one late ping must not break a link");
    fits(
        &[ANCHOR_VITALS_EVERY; 3],
        ANCHOR_SUSPECT_AFTER,
        "one late report must not make a suspect",
    );
    fits(&[INQUIRY_PERIOD; 2], INQUIRIES_SPAN, "one lost inquiry must not begin a new count");
    fits(
        &[KEEPALIVE, KEEPALIVE, LOG_REFRESH, INQUIRY_PERIOD, KEEPALIVE],
        LAG_MAX,
        "one late echo must not make an anchor doubt an idle executor",
    );
    fits(&[HANDOVER_MAX, KEEPALIVE], LAG_MAX, "a failed handover must move no program");
    fits(&[HANDOVER_MAX, HANDOVER_COPYING_MAX, KEEPALIVE], AWAY_AFTER, "effects must outwait it");
    fits(&[LAG_MAX; 3], AWAY_AFTER, "programs must first be moved to an executor with a link");
    fits(&[STALL_MAX, KEEPALIVE], ANCHOR_SILENCE_MAX, "a stall that is allowed must reset nobody");
    fits(
        &[LIFELINE_RENEW_EVERY, ANCHOR_SILENCE_MAX, LAG_MAX],
        LIFELINE_AGE_MAX,
        "a lifeline must outlast a firewall for as long as silence is borne",
    );
    fits(&[HANDOVER_MAX, KEEPALIVE], ANCHOR_REFUSED_MAX, "a handover must not pass for a death");
    fits(
        &[LINK_PADDED_EVERY, KEEPALIVE, LINK_SILENCE_MAX, AWAY_AFTER, LAG_MAX],
        STALL_MAX,
        "an effect must have time to go through another anchor",
    );
    fits(
        &[LINK_SILENCE_MAX, OVERDUE_AFTER, ms(3_000)],
        STALL_MAX,
        "another anchor's user must have its error in time",
    );
    fits(&[AWAY_AFTER, LAG_MAX], OVERDUE_AFTER, "what can go another way must not be broken");
    fits(
        &[ADMISSION_WAIT_MAX, UNACCEPTED_WAIT_MAX, LAG_MAX],
        STALL_MAX,
        "a request that its guest has no time for must be refused in time",
    );
    fits(&[ANCHOR_SILENCE_MAX], SESSION_SILENCE_MAX, "the verdict must come before the hang-up");

    fits(
        &[FOLLOWER_PING_EVERY; 2],
        FOLLOWER_CONTACT_MAX,
        "one late message must not end the contact",
    );
    fits(
        &[FOLLOWER_CONTACT_MAX, LEASE_RENEW_EVERY.saturating_mul(4)],
        LEASE_EXPIRES_AFTER,
        "a slow commit must not cost the lease",
    );
    fits(
        &[LEASE_RENEW_EVERY, TICK, FOLLOWER_CONTACT_MAX],
        SILENT_LEASE_EXPIRES_AFTER,
        "a leader that has only lost a follower must keep the lease",
    );
    fits(&[REPLAY_WANTED_EVERY; 4], REPLAY_UNWANTED_AFTER, "a busy leader must not cost a replay");
    fits(
        &[FOLLOWING_EVERY; 2],
        CONTROL_DIAL_TIMEOUT,
        "one late message must not cost a follower its nodes",
    );
    fits(
        &[
            LEASE_CONFIRM_EVERY,
            RESIGN_AFTER,
            LEASE_EXPIRES_AFTER,
            DOUBT_LASTS,
            EVICT_IN_DOUBT_AFTER,
        ],
        STALL_MAX,
        "a change of leader and an eviction in doubt must fit in one stall",
    );
    fits(
        &[RESIGN_AFTER_INHERITED, LEASE_EXPIRES_AFTER, DOUBT_LASTS],
        STALL_MAX,
        "another controller's turn must come within one stall",
    );
};

/// How long a journal or store node stays registered with metadata nodes that do not hear from it.
pub const BOOKIE_SESSION: Duration = Duration::from_secs(10);

/// How often the leader names the replays that somebody still waits for.
pub const REPLAY_WANTED_EVERY: Duration = Duration::from_secs(1);
/// An executor drops a replay that has been neither named nor polled for so long.
pub const REPLAY_UNWANTED_AFTER: Duration = Duration::from_secs(5);
