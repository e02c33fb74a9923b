//! Which anchors an incarnation attaches to, and through which it opens new streams.

use std::collections::BTreeMap;
use std::time::Duration;

use driftwood_protocol::Boot;
use driftwood_runtime::Program;

use crate::{Anchor, Anchors, LinkId};

/// Long enough to hear that an anchor which has turned a stream away is draining, or dead.
const RETELL_AFTER: Duration = Duration::from_secs(1);

/// How far an attach has come on the present link to an anchor.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Due,
    Sent,
    Answered,
}

/// One incarnation's standing with every anchor.
pub struct Attachments {
    anchors: Anchors,
    /// Those that hold its streams, or have sought it.
    wanted: BTreeMap<Boot, Stage>,
    /// The anchor of the newest user who is still connected, or else of the last who was. Effects go
    /// there too, so that a conversation depends on one anchor only.
    home: Option<Boot>,
    /// The route that the program was last told, if it has been told one.
    told: Option<Option<Boot>>,
    /// The uptime at which to tell it again.
    retell_at: Option<Duration>,
    /// Spreads programs without users over the anchors.
    spread: usize,
}

impl Attachments {
    pub fn new(spread: u64) -> Self {
        let spread = usize::try_from(spread).unwrap_or_default();
        Self {
            anchors: Anchors::default(),
            wanted: BTreeMap::new(),
            home: None,
            told: None,
            retell_at: None,
            spread,
        }
    }

    pub fn handle_anchors(&mut self, anchors: Anchors) {
        let old = std::mem::replace(&mut self.anchors, anchors);
        self.wanted.retain(|boot, _| self.anchors.contains_key(boot) || !old.contains_key(boot));
        for (boot, stage) in &mut self.wanted {
            if link_to(&old, *boot) != link_to(&self.anchors, *boot) {
                *stage = Stage::Due;
            }
        }
    }

    /// The program is to attach there, on this link and on every later one.
    pub fn want(&mut self, anchor: Boot) {
        self.wanted.entry(anchor).or_insert(Stage::Due);
    }

    /// The program is to attach there once more. The answer shows that the anchor has every frame from before.
    pub fn renew(&mut self, anchor: Boot) {
        self.wanted.insert(anchor, Stage::Due);
    }

    /// The next link on which the program must attach.
    pub fn poll_attach(&mut self) -> Option<(Boot, LinkId)> {
        self.wanted.iter_mut().filter(|(_, stage)| **stage == Stage::Due).find_map(
            |(boot, stage)| {
                let link = link_to(&self.anchors, *boot)?;
                *stage = Stage::Sent;
                Some((*boot, link))
            },
        )
    }

    /// Returns false if the answer can only be meant for an earlier worker.
    pub fn handle_attached(&mut self, anchor: Boot) -> bool {
        let stage = self.wanted.get_mut(&anchor).filter(|stage| **stage != Stage::Due);
        stage.map(|stage| *stage = Stage::Answered).is_some()
    }

    /// Whether an anchor that it has attached to has yet to answer.
    pub fn awaits_answer(&self) -> bool {
        self.wanted.values().any(|stage| *stage == Stage::Sent)
    }

    pub fn handle_user(&mut self, anchor: Boot) {
        self.home = Some(anchor);
    }

    /// An effect that an anchor turns away waits for a route, and that may never change: a drain
    /// can be called off.
    pub fn handle_turned_away(&mut self, now: Duration) {
        self.retell_at = Some(now + RETELL_AFTER);
    }

    /// When [`Self::poll_route`] must be called, though nothing has changed.
    pub fn deadline(&self) -> Option<Duration> {
        self.retell_at
    }

    pub fn is_dead(&self, anchor: Boot) -> bool {
        !self.anchors.contains_key(&anchor)
    }

    pub fn is_in_doubt(&self, anchor: Boot) -> bool {
        self.anchors.get(&anchor).is_some_and(Anchor::is_in_doubt)
    }

    pub fn is_away(&self, anchor: Boot) -> bool {
        self.anchors.get(&anchor).is_some_and(|anchor| anchor.is_away)
    }

    /// Whether the program waits for an anchor that is overdue, while it has a user within reach.
    pub fn must_give_up(&self, anchor: Boot, program: &Program) -> bool {
        self.anchors.get(&anchor).is_some_and(|anchor| anchor.is_overdue)
            && program.waits_for(anchor)
            && program.has_user_at(|other| self.link(other).is_some())
    }

    pub fn has_any_to_give_up(&self, program: &Program) -> bool {
        self.wanted.keys().any(|anchor| self.must_give_up(*anchor, program))
    }

    /// The link that frames may use. Frames from before it was there are covered by attaching.
    pub fn link(&self, anchor: Boot) -> Option<LinkId> {
        link_to(&self.anchors, anchor)
            .filter(|_| self.wanted.get(&anchor) == Some(&Stage::Answered))
    }

    /// A route that the program has not been told yet, or needs to hear again.
    pub fn poll_route(&mut self, now: Duration) -> Option<Option<Boot>> {
        let route = self.best_route();
        if self.retell_at.take_if(|at| *at <= now).is_some() {
            match route.filter(|anchor| self.is_good(*anchor)) {
                Some(_) => self.told = None,
                None => self.handle_turned_away(now),
            }
        }
        (self.told.replace(route) != Some(route)).then_some(route)
    }

    fn is_good(&self, boot: Boot) -> bool {
        self.anchors.get(&boot).is_some_and(Anchor::is_good)
    }

    fn best_route(&self) -> Option<Boot> {
        let is_good = |boot: &Boot| self.is_good(*boot);
        let current = self.told.flatten();
        [self.home, current].into_iter().flatten().find(is_good).or_else(|| {
            let good: Vec<_> = self.anchors.keys().copied().filter(is_good).collect();
            match self.spread.checked_rem(good.len()) {
                Some(index) => Some(good[index]),
                None => current.filter(|boot| !self.is_dead(*boot)),
            }
        })
    }
}

fn link_to(anchors: &Anchors, anchor: Boot) -> Option<LinkId> {
    anchors.get(&anchor)?.link
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicU64, Ordering};

    use super::*;

    const A: Boot = Boot(1);
    const B: Boot = Boot(2);
    const NOW: Duration = Duration::ZERO;

    fn linked() -> Anchor {
        static LINKS: AtomicU64 = AtomicU64::new(0);
        Anchor { link: Some(LinkId(LINKS.fetch_add(1, Ordering::Relaxed))), ..Anchor::default() }
    }

    fn anchors<const N: usize>(anchors: [(Boot, &Anchor); N]) -> Anchors {
        Arc::new(anchors.into_iter().map(|(boot, anchor)| (boot, *anchor)).collect())
    }

    fn attaches(attachments: &mut Attachments) -> Vec<Boot> {
        std::iter::from_fn(|| attachments.poll_attach()).map(|(boot, _)| boot).collect()
    }

    #[test]
    fn an_anchor_that_is_not_wanted_is_neither_attached_to_nor_waited_for() {
        let mut attachments = Attachments::new(0);
        attachments.handle_anchors(anchors([(A, &linked()), (B, &linked())]));
        attachments.want(B);
        assert_eq!(attaches(&mut attachments), [B]);
        assert!(attachments.awaits_answer() && !attachments.handle_attached(A));
        assert!(attachments.handle_attached(B) && !attachments.awaits_answer());
    }

    #[test]
    fn a_new_link_carries_no_frames_until_the_anchor_has_answered_on_it() {
        let (mut attachments, a, b) = (Attachments::new(0), linked(), linked());
        attachments.handle_anchors(anchors([(A, &a), (B, &b)]));
        [A, B].into_iter().for_each(|anchor| attachments.want(anchor));
        assert_eq!(attaches(&mut attachments), [A, B]);
        assert!(attachments.link(A).is_none());
        attachments.handle_attached(A);
        attachments.handle_attached(B);

        attachments.handle_anchors(anchors([(A, &linked()), (B, &b)]));
        assert_eq!(attaches(&mut attachments), [A]);
        assert!(attachments.link(A).is_none() && attachments.link(B).is_some());
    }

    #[test]
    fn effects_follow_the_user_until_that_anchor_drains() {
        let (mut attachments, a, b) = (Attachments::new(0), linked(), linked());
        attachments.handle_anchors(anchors([(A, &a), (B, &b)]));
        assert_eq!(attachments.poll_route(NOW), Some(Some(A)));
        attachments.handle_user(B);
        assert_eq!(attachments.poll_route(NOW), Some(Some(B)));
        assert_eq!(attachments.poll_route(NOW), None);

        attachments.handle_anchors(anchors([(A, &a), (B, &Anchor { draining: true, ..b })]));
        assert_eq!(attachments.poll_route(NOW), Some(Some(A)));
    }

    #[test]
    fn the_route_is_told_again_once_a_drain_that_turned_a_stream_away_is_called_off() {
        let (mut attachments, a) = (Attachments::new(0), linked());
        attachments.handle_anchors(anchors([(A, &a)]));
        assert_eq!(attachments.poll_route(NOW), Some(Some(A)));
        attachments.handle_turned_away(NOW);
        attachments.handle_anchors(anchors([(A, &Anchor { draining: true, ..a })]));
        assert_eq!(attachments.poll_route(attachments.deadline().unwrap()), None);

        attachments.handle_anchors(anchors([(A, &a)]));
        assert_eq!(attachments.poll_route(attachments.deadline().unwrap()), Some(Some(A)));
        assert_eq!(attachments.deadline(), None);
    }

    #[test]
    fn the_only_route_outlives_its_link_but_not_its_anchor() {
        let mut attachments = Attachments::new(0);
        attachments.handle_anchors(anchors([(A, &linked())]));
        assert_eq!(attachments.poll_route(NOW), Some(Some(A)));
        attachments.handle_anchors(anchors([(A, &Anchor::default())]));
        assert_eq!(attachments.poll_route(NOW), None);
        attachments.handle_anchors(anchors([]));
        assert_eq!(attachments.poll_route(NOW), Some(None));
    }
}
