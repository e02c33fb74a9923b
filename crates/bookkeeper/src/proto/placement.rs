//! Which bookies a ledger should go to.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::LedgerId;
use crate::{Address, Bookie};

/// Orders `bookies` from best to worst as places for further copies of a ledger that is already on
/// `chosen`.
///
/// Each is the one in the best state, then from the zone and the rack used least so far. Ties are
/// broken by a hash with the ledger's id, which spreads ledgers evenly with no shared state or random numbers.
pub fn rank<'a, I: IntoIterator<Item = &'a Bookie>>(
    ledger: LedgerId,
    chosen: &[&'a Bookie],
    bookies: I,
) -> impl Iterator<Item = &'a Bookie> + use<'a, I> {
    let mut chosen = chosen.to_vec();
    let mut rest: Vec<_> = bookies.into_iter().filter(|bookie| !chosen.contains(bookie)).collect();
    rest.sort_by_key(|bookie| xxh3_64_with_seed(bookie.address.as_bytes(), ledger.0));
    std::iter::from_fn(move || {
        let best =
            (0..rest.len()).min_by_key(|&i| (rest[i].state, neighbours(rest[i], &chosen)))?;
        chosen.push(rest.remove(best));
        chosen.last().copied()
    })
}

/// How many of `others` are in the zone of `bookie`, and how many in its rack. Less is better.
pub fn neighbours(bookie: &Bookie, others: &[&Bookie]) -> (usize, usize) {
    let in_zone = others.iter().filter(|other| other.rack.zone == bookie.rack.zone);
    (in_zone.clone().count(), in_zone.filter(|other| other.rack == bookie.rack).count())
}

/// The members that would have fewer [`neighbours`] on another bookie, each with the best such bookie.
/// That one may be down: the ledger is then crowded until it is back.
pub fn crowded<'a>(
    ledger: LedgerId,
    members: &[Address],
    bookies: &'a [Bookie],
) -> Vec<(usize, &'a Bookie)> {
    let find = |address: &Address| bookies.iter().find(|it| it.address == *address);
    let (mut places, mut moves) = (Vec::from_iter(members.iter().map(find)), Vec::new());
    for member in 0..places.len() {
        let Some(mut place) = places[member].take() else { continue };
        let others = Vec::from_iter(places.iter().copied().flatten());
        let (now, earlier) =
            (neighbours(place, &others), places[..member].iter().flatten().count());
        // Of those that share a zone or a rack, the first stays.
        let (in_zone, in_rack) = neighbours(place, &others[..earlier]);
        let is_better = |it: &&Bookie| {
            let then = neighbours(it, &others);
            then < now && if then.0 < now.0 { in_zone > 0 } else { in_rack > 0 }
        };
        let outsiders = bookies.iter().filter(|it| !members.contains(&it.address));
        if let Some(better) = rank(ledger, &others, outsiders.filter(is_better)).next() {
            moves.push((member, better));
            place = better;
        }
        places[member] = Some(place);
    }
    moves
}

/// How well a ledger's copies are apart. The greater is the safer.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Spread {
    /// Zones and racks are counted up to three, which is enough for none to have a majority.
    zones: usize,
    racks: usize,
    copies: usize,
    /// The sums of the copies' [`neighbours`].
    crowding: Reverse<(usize, usize)>,
}

pub fn spread(members: &[&Bookie]) -> Spread {
    let zones = BTreeSet::from_iter(members.iter().filter_map(|it| it.rack.zone.as_ref()));
    let racks = BTreeSet::from_iter(members.iter().map(|it| &it.rack));
    let pairs = (0..members.len()).map(|it| neighbours(members[it], &members[..it]));
    Spread {
        zones: zones.len().min(3),
        racks: racks.len().min(3),
        copies: members.len(),
        crowding: Reverse(pairs.fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1))),
    }
}

/// Keeps any one zone, and any one rack, from having enough of a new ledger's `members` to confirm an
/// entry, which would be lost with it. So one that is slow or gone keeps its place, unless a single one
/// has to do the confirming anyway. The first `acks` members have answered, and stay.
pub fn deny_majorities<'a>(
    ledger: LedgerId,
    members: &mut [&'a Bookie],
    acks: usize,
    bookies: &'a [Bookie],
) {
    let groupings: [fn(&Bookie, &Bookie) -> bool; 2] =
        [|a, b| a.rack.zone == b.rack.zone, |a, b| a.rack == b.rack];
    for are_together in groupings {
        let is_one_group = members[..acks].iter().all(|it| are_together(it, members[0]));
        for member in (acks..members.len()).rev() {
            let others = [&members[..member], &members[member + 1..]].concat();
            let makes_majority = |it: &Bookie| {
                others.iter().filter(|other| are_together(it, other)).count() + 1 >= acks
            };
            if makes_majority(members[member]) {
                let elsewhere = bookies.iter().filter(|it| !makes_majority(it));
                let best = rank(ledger, &others, elsewhere).next();
                let best = best.filter(|it| !is_one_group || it.is_writable());
                members[member] = best.unwrap_or(members[member]);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{BookieState, BootCount, Rack};

    fn bookies(racks: &str) -> Vec<Bookie> {
        let bookie = |(n, rack)| Bookie {
            address: format!("host-{n}:3181"),
            rack: Rack::from(rack),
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
            String::from_iter(moves.map(|(member, to)| format!("{member}{}", to.rack.name)))
        };
        assert_eq!(["abcd", "aaaa", "abab"].map(moves), [""; 3]);
        assert_eq!(["abac", "aabcc", "aaabb"].map(moves), ["2c", "1c", "1b"]);
        assert_eq!(moves("aaabc").len(), 4);
    }

    /// Each has a rack of its own.
    fn in_zones(zones: &str) -> Vec<Bookie> {
        let mut bookies = bookies(&"0123456789"[..zones.len()]);
        bookies
            .iter_mut()
            .zip(zones.chars())
            .for_each(|(it, zone)| it.rack.zone = Some(zone.into()));
        bookies
    }

    fn most_in_a_zone(members: &[&Bookie]) -> usize {
        members.iter().map(|it| neighbours(it, members).0).max().unwrap()
    }

    #[test]
    fn no_zone_gets_a_majority_of_the_copies_even_while_another_is_gone() {
        let mut bookies = in_zones("aaaaabbbc");
        for state in [BookieState::Writable, BookieState::Unregistered] {
            bookies[8].state = state;
            for (id, (copies, acks)) in (0..100).zip([(3, 2), (5, 3)].into_iter().cycle()) {
                let id = LedgerId::new(id);
                let mut members = Vec::from_iter(rank(id, &[], &bookies).take(copies));
                deny_majorities(id, &mut members, acks, &bookies);
                assert_eq!(most_in_a_zone(&members), acks - 1);
            }
        }
    }

    /// Otherwise repair would move copies for ever, or `status` would wait for a writer that stays.
    #[test]
    fn placing_repair_and_writers_agree_on_what_is_crowded_in_any_layout() {
        for seed in 0..20_000_u64 {
            let draw = |n: u64, limit| xxh3_64_with_seed(&n.to_le_bytes(), seed) % limit;
            let (id, copies) = (LedgerId::new(seed), if seed % 2 == 0 { 3 } else { 5 });
            let mut bookies = bookies(&"-".repeat(copies + usize::try_from(draw(0, 9)).unwrap()));
            for (n, bookie) in (3..).zip(&mut bookies) {
                let zone = Some(draw(n, 1 + draw(1, 5))).filter(|it| *it != 0 || seed % 3 != 0);
                let name = draw(100 + n, 1 + draw(2, 4)).to_string();
                bookie.rack = Rack { zone: zone.map(|it| it.to_string()), name };
            }
            let moves = |members: &[&Bookie]| {
                crowded(id, &Vec::from_iter(members.iter().map(|it| it.address.clone())), &bookies)
            };
            let mut new = Vec::from_iter(rank(id, &[], &bookies).take(copies));
            deny_majorities(id, &mut new, copies / 2 + 1, &bookies);
            assert_eq!(moves(&new), [], "seed {seed}: {new:?}");

            let mut old = Vec::from_iter(&bookies[..copies]);
            assert!(
                moves(&old).is_empty() || spread(&new) > spread(&old),
                "seed {seed}: {old:#?} {new:#?}"
            );
            for _ in 0..copies {
                moves(&old).into_iter().for_each(|(member, to)| old[member] = to);
            }
            assert_eq!(moves(&old), [], "seed {seed}");
            assert_eq!(most_in_a_zone(&old), most_in_a_zone(&new), "seed {seed}");
        }
    }

    #[test]
    fn copies_move_until_the_zones_are_even_and_then_stay() {
        let (bookies, id) = (in_zones("aaaabbcc"), LedgerId::new(1));
        let mut members = Vec::from_iter(&bookies[..5]);
        for expected in [2, 0] {
            let addresses = Vec::from_iter(members.iter().map(|it| it.address.clone()));
            let moves = crowded(id, &addresses, &bookies);
            assert_eq!(moves.len(), expected);
            moves.into_iter().for_each(|(member, to)| members[member] = to);
            assert_eq!(most_in_a_zone(&members), 2);
        }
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
