use bytes::Bytes;
use driftwood_protocol::timeouts::FORWARDED_KEPT_FOR;
use driftwood_protocol::{Epoch, ProgramId};
use proptest::prelude::*;

use super::received::Excerpts;
use super::routes::PENDING_BYTES_MAX;
use super::*;

const ALL: std::ops::Range<Position> = Position(0)..Position(u64::MAX);

fn id(program: u64) -> Incarnation {
    Incarnation { program: ProgramId(program), epoch: Epoch(1) }
}

/// An owner, and the standby at "a".
#[derive(Default)]
struct Pair {
    routes: Routes,
    standby: Excerpts,
    log: Vec<(Position, Chunk)>,
    next: Position,
    now: Duration,
}

impl Pair {
    fn write(&mut self, programs: &[u64], bytes: usize) {
        let chunk = |(&it, sequence)| Chunk {
            incarnation: id(it),
            sequence,
            records: Bytes::from(vec![0; bytes]),
        };
        let chunks = Vec::from_iter(programs.iter().zip(self.log.len() as u64..).map(chunk));
        self.log.extend(chunks.iter().map(|it| (self.next, it.clone())));
        self.routes.handle_durable(self.next, self.now, chunks);
        self.next = self.next.next();
    }

    fn send(&mut self, is_new: bool, bytes_max: u64) {
        if let Some(run) = self.routes.poll_run(Boot(1), "a", is_new) {
            self.standby.handle_run(run, bytes_max);
        }
    }

    fn covered(&self, program: u64) -> Option<(u64, u64, usize)> {
        self.standby
            .get(id(program), ALL)
            .map(|it| (it.range.start.0, it.range.end.0, it.chunks.len()))
    }
}

#[test]
fn a_sleeper_is_covered_from_its_last_chunk_on_however_late_its_standby_came() {
    let mut pair = Pair::default();
    [0, 1].into_iter().for_each(|it| pair.routes.add(id(it)));
    pair.write(&[0, 1], 10);
    pair.write(&[1], 10);
    [0, 1].into_iter().for_each(|it| pair.routes.set_standbys(id(it), &["a"]));
    for _ in 0..100 {
        pair.now += FORWARDED_KEPT_FOR / 4;
        pair.write(&[1], 10);
        pair.send(false, u64::MAX);
    }
    assert_eq!([pair.covered(0), pair.covered(1)], [Some((1, 102, 0)), Some((97, 102, 5))]);
}

#[test]
fn neither_side_keeps_more_than_its_limit() {
    let mut pair = Pair::default();
    pair.routes.add(id(0));
    pair.routes.set_standbys(id(0), &["a"]);
    pair.send(true, u64::MAX);
    (0..3).for_each(|_| pair.write(&[0], PENDING_BYTES_MAX / 2));
    pair.send(false, u64::MAX);
    assert_eq!(pair.covered(0), None);
    (0..10).for_each(|_| pair.write(&[0], 10_000));
    pair.send(false, 25_000);
    assert_eq!(pair.covered(0), Some((11, 13, 2)));
}

proptest! {
    #[test]
    fn an_excerpt_is_exactly_what_the_log_holds_in_its_range(
        steps in prop::collection::vec((0..16_u8, 0..3_u64, 0..3_u64), 0..120),
    ) {
        let mut pair = Pair::default();
        for (kind, program, other) in steps {
            match kind {
                0 => {
                    pair.routes.remove(id(program));
                    pair.routes.add(id(program));
                }
                1 => pair.routes.set_standbys(id(program), &["b", "a"][..usize::try_from(other).unwrap()]),
                2..5 => pair.routes.set_standbys(id(program), &["a"]),
                5..10 => pair.write(&[program, other], 100),
                10 if program == other => pair.write(&[program], PENDING_BYTES_MAX),
                11 => pair.now += FORWARDED_KEPT_FOR / 2,
                12 => {
                    _ = pair.routes.poll_run(Boot(1), "a", false);
                    pair.send(true, u64::MAX);
                }
                _ => pair.send(false, 300 << (2 * other)),
            }
            if let Some(excerpt) = pair.standby.get(id(other), ALL) {
                let is_in_it = |it: &&(Position, Chunk)| it.1.incarnation == id(other) && excerpt.range.contains(&it.0);
                prop_assert!(excerpt.range.end <= pair.next);
                prop_assert!(excerpt.chunks.iter().eq(pair.log.iter().filter(is_in_it)));
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_broken_connections_chunks_go_as_soon_as_another_replaces_it() {
    use driftwood_net::{Encoding, Socket, handshake};
    let (received, mut pair) = (std::sync::Arc::new(Received::new(0)), Pair::default());
    pair.routes.add(id(0));
    pair.routes.set_standbys(id(0), &["a"]);
    let mut records = Vec::new();
    for _ in 0..2 {
        let greet = |pipe| handshake(Socket::new(pipe), Encoding::Compact);
        let (near, far) = tokio::io::duplex(1 << 20);
        let (mut owner, (inbound, outbound)) = tokio::try_join!(greet(near), greet(far)).unwrap();
        tokio::spawn(received.clone().serve(inbound, outbound));
        for is_new in [true, false] {
            owner.1.send(&pair.routes.poll_run(Boot(1), "a", is_new).unwrap()).await.unwrap();
            pair.write(&[0], 1_000);
        }
        drop(owner);
        tokio::time::sleep(Duration::from_secs(1)).await;
        records
            .push(received.excerpt(id(0), Boot(1), ALL).unwrap().chunks.pop().unwrap().1.records);
    }
    assert!(records[0].is_unique() && !records[1].is_unique());
    tokio::time::sleep(Duration::from_mins(1)).await;
    assert!(records[1].is_unique());
}
