//! Which of a named ledger's copies need work, whose duty that is, and where a copy should go.

use crate::proto::ledger::Ledger;
use crate::proto::placement;
use crate::repair::members_in_doubt;
use crate::{Address, Bookie, LedgerId};

/// Something to do to a ledger.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Duty {
    /// Make this member's copy good, or else one on another bookie in its place.
    Restore(Address),
    /// Move a copy to a rack that has none.
    Spread,
}

/// What the bookie at `address` has to do to `ledger`.
///
/// A bookie answers for its own copy. That of an absent one falls to the first member that is
/// present, and failing that to the first bookie of all, so that somebody always counts it. A lost
/// ledger is everybody's duty, so that whoever marked it on old news also takes the mark away.
pub fn duties(address: &str, id: LedgerId, ledger: &Ledger, bookie_list: &[Bookie]) -> Vec<Duty> {
    let members = ledger.last_ensemble().1;
    let present = bookie_list.iter().filter(|it| it.is_in_service()).map(|it| &it.address);
    let present: Vec<_> = present.collect();
    let deputy = members.iter().find(|it| present.contains(it)).or(present.first().copied());
    let is_lost = ledger.has_no_known_copy();
    let doubted = members_in_doubt(ledger, bookie_list).into_iter().map(|member| &members[member]);
    let ours = doubted.filter(|member| {
        let repairer = if present.contains(member) { Some(*member) } else { deputy };
        is_lost || repairer.is_some_and(|repairer| repairer == address)
    });
    let is_ours_to_spread =
        crowded_member(ledger, bookie_list).is_some() && is_spreader(address, id, bookie_list);
    ours.cloned().map(Duty::Restore).chain(is_ours_to_spread.then_some(Duty::Spread)).collect()
}

/// Whether the bookie at `address` steps in if an absent member's copy is not made in good time, as
/// when the deputy keeps restarting. Two outsiders do, since one of them may be no better.
pub fn is_reserve(address: &str, id: LedgerId, ledger: &Ledger, bookie_list: &[Bookie]) -> bool {
    let members = ledger.last_ensemble().1;
    let outsiders =
        bookie_list.iter().filter(|it| it.is_in_service() && !members.contains(&it.address));
    placement::rank(id, &[], outsiders).take(2).any(|it| it.address == address)
}

/// Whether the bookie at `address` is the one to spread this ledger, should it be crowded.
pub fn is_spreader(address: &str, id: LedgerId, bookie_list: &[Bookie]) -> bool {
    let present = bookie_list.iter().filter(|it| it.is_in_service());
    placement::rank(id, &[], present).next().is_some_and(|it| it.address == address)
}

/// A member that shares its zone or rack with another, though some bookie, present or not, would not.
pub fn crowded_member(ledger: &Ledger, bookie_list: &[Bookie]) -> Option<usize> {
    // The id only decides where it would go.
    let moves = placement::crowded(LedgerId::new(0), ledger.last_ensemble().1, bookie_list);
    moves.first().map(|&(member, _)| member)
}

/// How long a duty has been in vain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    /// A bookie that fails it may only be restarting.
    Recent,
    /// Bookies that still fail it are done without. The copy is made elsewhere, and if none can be
    /// read, the ledger counts as lost until one can, so that whoever has its contents writes them again.
    Overdue,
}

/// The member whose copy `duty` is about, and the bookies on which to try for a good one, in turn.
/// `None` if there is nothing left to do.
pub fn targets<'a>(
    id: LedgerId,
    ledger: &Ledger,
    duty: &Duty,
    urgency: Urgency,
    bookie_list: &'a [Bookie],
) -> Option<(usize, Vec<&'a Bookie>)> {
    let members = ledger.last_ensemble().1;
    let member = match duty {
        Duty::Restore(address) => {
            members_in_doubt(ledger, bookie_list).into_iter().find(|&it| members[it] == *address)?
        }
        Duty::Spread => crowded_member(ledger, bookie_list)?,
    };
    let is_peer = |it: &&Bookie| members.contains(&it.address) && it.address != members[member];
    let peers: Vec<_> = bookie_list.iter().filter(is_peer).collect();
    let outsiders = bookie_list.iter().filter(|it| !members.contains(&it.address));
    let outsiders = placement::rank(id, &peers, outsiders.filter(|it| it.is_writable()));
    let itself = bookie_list.iter().find(|it| it.address == members[member] && it.is_in_service());
    let targets = match (duty, itself) {
        (Duty::Spread, _) => {
            let place = bookie_list.iter().find(|it| it.address == members[member])?;
            let now = placement::neighbours(place, &peers);
            outsiders.filter(|it| placement::neighbours(it, &peers) < now).collect()
        }
        (Duty::Restore(_), Some(itself)) if itself.is_writable() && urgency == Urgency::Recent => {
            vec![itself]
        }
        // A full bookie most likely has its copy still. Making another would fill the rest.
        (Duty::Restore(_), _) => itself.into_iter().chain(outsiders).collect(),
    };
    Some((member, targets))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::proto::ledger::CopyState;
    use crate::{BookieState, BootCount};

    const ID: LedgerId = LedgerId::new(1);

    /// Bookies `a`, `b`, `c` and so on. Each is as it was (`.`), has restarted (`r`), has restarted
    /// and is full (`f`), is absent (`x`), or has a disk that gives errors (`e`).
    fn bookies(states: &str, racks: &str) -> Vec<Bookie> {
        let bookie = |((address, state), rack): ((char, char), char)| Bookie {
            address: address.into(),
            rack: rack.into(),
            boot: BootCount(matches!(state, 'r' | 'f').into()),
            state: match state {
                'x' => BookieState::Unregistered,
                'f' => BookieState::ReadOnly,
                'e' => BookieState::Failing,
                _ => BookieState::Writable,
            },
        };
        ('a'..).zip(states.chars()).zip(racks.chars()).map(bookie).collect()
    }

    fn on_b_and_c() -> Ledger {
        Ledger::new("", vec!["b".into(), "c".into()], &[CopyState::IntactDuring(BootCount(0)); 2])
    }

    /// Who restores whose copy, with `*` for spreading.
    fn assignments(ledger: &Ledger, bookie_list: &[Bookie]) -> String {
        let of = |it: &'static str| {
            duties(it, ID, ledger, bookie_list).into_iter().map(move |duty| match duty {
                Duty::Restore(member) => format!("{it}{member}"),
                Duty::Spread => format!("{it}*"),
            })
        };
        ["a", "b", "c"].into_iter().flat_map(of).collect::<Vec<_>>().join(" ")
    }

    fn tried(duty: &Duty, states: &str, racks: &str) -> Option<String> {
        let bookie_list = bookies(states, racks);
        let (_, targets) = targets(ID, &on_b_and_c(), duty, Urgency::Recent, &bookie_list)?;
        Some(targets.iter().map(|it| &*it.address).collect())
    }

    #[test]
    fn every_copy_in_doubt_is_the_duty_of_exactly_one_bookie_that_is_present() {
        let assignments = |states| assignments(&on_b_and_c(), &bookies(states, "123"));
        assert_eq!(assignments("r.."), "");
        assert_eq!(assignments(".rr"), "bb cc");
        assert_eq!([assignments(".x."), assignments(".e.")], ["cb"; 2]);
        assert_eq!(assignments(".rx"), "bb bc");
        assert_eq!(assignments(".xx"), "ab ac");
    }

    #[test]
    fn every_bookie_looks_for_a_lost_ledger_even_if_none_has_restarted() {
        let mut lost = on_b_and_c();
        lost.doubt_all_copies();
        assert_eq!(assignments(&lost, &bookies("...", "123")), "ab ac bb bc cb cc");
    }

    #[test]
    fn one_bookie_spreads_a_ledger_whose_copies_share_a_rack_if_there_is_another_rack() {
        let spreaders =
            |racks| assignments(&on_b_and_c(), &bookies("...", racks)).matches('*').count();
        assert_eq!([spreaders("122"), spreaders("112"), spreaders("111")], [1, 0, 0]);
        assert_eq!(tried(&Duty::Spread, "....", "2221").as_deref(), Some("d"));
        assert_eq!(tried(&Duty::Spread, "...x", "2221").as_deref(), Some(""));
    }

    #[test]
    fn a_copy_is_made_elsewhere_only_if_its_bookie_is_gone_or_is_full_and_lacks_it() {
        let tried = |states| tried(&Duty::Restore("b".into()), states, "3231").unwrap();
        assert_eq!([tried(".r.."), tried(".f.."), tried(".x..")], ["b", "bda", "da"]);
        assert_eq!([tried(".e.."), tried(".x.e")], ["da", "a"]);
    }
}
