//! How many copies a new ledger gets if nobody has said, and on which of the bookies that have answered.

use super::{Copies, LedgerId, acks_of, placement};
use crate::Bookie;

/// What a client has found out for a new ledger.
pub struct Survey<'a> {
    pub ledger: LedgerId,
    pub bookies: &'a [Bookie],
    /// Those that were considered, best first.
    pub candidates: Vec<&'a Bookie>,
    /// Those of them that take writes.
    pub present: Vec<&'a Bookie>,
}

impl<'a> Survey<'a> {
    /// For a ledger of `most` copies or fewer, if all bookies that are listed as taking writes do.
    pub fn by_list(ledger: LedgerId, bookies: &'a [Bookie], most: usize) -> Self {
        // Twice as many are considered, so that a dead one needs no second round.
        let candidates = Vec::from_iter(placement::rank(ledger, &[], bookies).take(2 * most));
        let present = candidates.iter().copied().filter(|it| it.is_writable()).collect();
        Self { ledger, bookies, candidates, present }
    }

    /// The members, if enough are present to confirm an entry.
    pub fn choose(&self, copies: Copies) -> Option<Vec<&'a Bookie>> {
        let (id, copies, acks) = (self.ledger, copies.count(), acks_of(copies.count()));
        if self.present.len() < acks || self.candidates.len() < copies {
            return None;
        }
        let mut members =
            Vec::from_iter(placement::rank(id, &[], self.present.clone()).take(copies));
        // A bookie that is down is named all the same, so that repair knows where the copy goes.
        let absent = placement::rank(id, &members, self.candidates.clone());
        members.extend(absent.take(copies - members.len()));
        placement::deny_majorities(id, &mut members, acks, self.bookies);
        Some(members)
    }

    /// Five members, unless the loss of some bookie, rack or zone would do them a harm that it spares three.
    pub fn choose_safest(&self) -> Option<Vec<&'a Bookie>> {
        let three = self.choose(Copies::Three)?;
        let groupings: [fn(&Bookie, &Bookie) -> bool; 3] =
            [|a, b| a == b, |a, b| a.rack == b.rack, |a, b| a.rack.zone == b.rack.zone];
        let five = self.choose(Copies::Five).filter(|five| {
            five.iter().all(|lost| {
                groupings.iter().all(|are_together| {
                    let harm = |members| self.harm(members, |it| are_together(it, lost));
                    harm(five) <= harm(&three)
                })
            })
        });
        Some(five.unwrap_or(three))
    }

    fn harm(&self, members: &[&Bookie], is_lost: impl Fn(&Bookie) -> bool) -> Harm {
        let present = members.iter().filter(|it| self.present.contains(it));
        let lost = present.clone().filter(|it| is_lost(it)).count();
        match acks_of(members.len()) {
            acks if lost >= acks => Harm::Loss,
            acks if present.count() - lost < acks => Harm::Stall,
            _ => Harm::None,
        }
    }
}

#[derive(PartialEq, PartialOrd)]
enum Harm {
    None,
    /// Too few are left to confirm an entry, or to seal.
    Stall,
    /// Those that are gone may have confirmed an entry by themselves.
    Loss,
}
