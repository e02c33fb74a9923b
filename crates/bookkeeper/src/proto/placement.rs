//! Which bookies a ledger should go to.

use std::collections::BTreeSet;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::LedgerId;
use crate::{Address, Bookie};

/// Orders `bookies` from best to worst as places for further copies of a ledger that is already on
/// `chosen`.
///
/// Each is the one in the best state, then from the rack used least so far. Ties are broken by a
/// hash with the ledger's id, which spreads ledgers evenly with no shared state or random numbers.
pub fn rank<'a, I: IntoIterator<Item = &'a Bookie>>(
    ledger: LedgerId,
    chosen: &[&'a Bookie],
    bookies: I,
) -> impl Iterator<Item = &'a Bookie> + use<'a, I> {
    let mut chosen = chosen.to_vec();
    let mut rest: Vec<_> = bookies.into_iter().filter(|bookie| !chosen.contains(bookie)).collect();
    rest.sort_by_key(|bookie| xxh3_64_with_seed(bookie.address.as_bytes(), ledger.0));
    std::iter::from_fn(move || {
        let rack_use = |bookie: &Bookie| chosen.iter().filter(|c| c.rack == bookie.rack).count();
        let best = (0..rest.len()).min_by_key(|&i| (rest[i].state, rack_use(rest[i])))?;
        chosen.push(rest.remove(best));
        chosen.last().copied()
    })
}

/// The members that share a rack with an earlier one though another rack has none, each with the best
/// bookie of such a rack. That bookie may be down: the ledger is then crowded until it is back.
pub fn crowded<'a>(
    ledger: LedgerId,
    members: &[Address],
    bookies: &'a [Bookie],
) -> Vec<(usize, &'a Bookie)> {
    let (mut racks, mut sharing) = (BTreeSet::new(), Vec::new());
    for (member, address) in members.iter().enumerate() {
        let bookie = bookies.iter().find(|it| it.address == *address);
        if bookie.is_some_and(|it| !racks.insert(&it.rack)) {
            sharing.push(member);
        }
    }
    if sharing.is_empty() {
        return Vec::new();
    }
    let elsewhere = rank(ledger, &[], bookies).filter(|it| racks.insert(&it.rack));
    sharing.into_iter().zip(elsewhere).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{BookieState, BootCount};

    fn bookies(racks: &str) -> Vec<Bookie> {
        let bookie = |(n, rack)| Bookie {
            address: format!("host-{n}:3181"),
            rack: String::from(rack),
            boot: BootCount(0),
            state: BookieState::Writable,
        };
        racks.chars().enumerate().map(bookie).collect()
    }

    #[test]
    fn copies_go_to_different_racks_and_ledgers_to_every_bookie() {
        let (bookies, mut used) = (bookies("aaaabbc"), BTreeSet::new());
        for id in 0..100 {
            let ensemble: Vec<_> = rank(LedgerId::new(id), &[], &bookies).take(3).collect();
            assert_eq!(
                ensemble.iter().map(|bookie| &bookie.rack).collect::<BTreeSet<_>>().len(),
                3
            );
            used.extend(ensemble.iter().map(|bookie| &bookie.address));
        }
        assert_eq!(used.len(), bookies.len());
    }

    #[test]
    fn a_ledger_is_crowded_only_as_far_as_there_are_racks_without_it() {
        let moves = |racks| {
            let bookies = bookies(racks);
            let members = Vec::from_iter(bookies[..3].iter().map(|it| it.address.clone()));
            let moves = crowded(LedgerId::new(1), &members, &bookies).into_iter();
            String::from_iter(moves.map(|(member, to)| format!("{member}{}", to.rack)))
        };
        assert_eq!(["abcd", "aaaa", "abab"].map(moves), [""; 3]);
        assert_eq!(["abac", "aabcc", "aaabb"].map(moves), ["2c", "1c", "1b"]);
        assert_eq!(moves("aaabc").len(), 4);
    }

    #[test]
    fn a_living_bookie_in_a_used_rack_beats_a_dead_one_in_a_fresh_rack() {
        let mut bookies = bookies("abbc");
        bookies[3].state = BookieState::Unregistered;
        let ranked: Vec<_> =
            rank(LedgerId::new(1), &[&bookies[0], &bookies[1]], &bookies).collect();
        assert_eq!(ranked, [&bookies[2], &bookies[3]]);
    }
}
