//! Injects faults, and tells the history what each of them does to which machine.

use std::sync::Arc;
use std::time::Duration;

use crate::cluster::{Cluster, rack};
use crate::faults::Fault::{self, *};
use crate::faults::{ALL, SUDDEN};
use crate::history::Impairment;
use crate::world::moments::{self, Moment};
use crate::world::{self, Host, chance, datagrams, net, now, sleep, tally, timeout};

pub struct Nemesis {
    cluster: Arc<Cluster>,
    /// When the last fault so far ends.
    healed_at: Duration,
    /// Two lost disks could hold the only copies of an entry.
    has_lost_disk: bool,
    /// What half of the random faults wait for.
    moments: &'static [Moment],
}

impl Nemesis {
    pub fn new(cluster: Arc<Cluster>) -> Self {
        Self { cluster, healed_at: now(), has_lost_disk: false, moments: &Moment::OF_STORES }
    }

    pub fn aiming_at(self, moments: &'static [Moment]) -> Self {
        Self { moments, ..self }
    }

    /// Overlapping faults until `end`. Each call draws on a few kinds only, which then meet far
    /// more often than they would among all.
    /// Returns whether a disk was lost.
    pub async fn random_faults(mut self, end: Duration, only: Option<Fault>) -> bool {
        let mut kinds: Vec<_> = (0..chance::within(1..7)).map(|_| chance::pick(&ALL)).collect();
        kinds.push(chance::pick(&SUDDEN));
        let kinds = only.map_or(kinds, |only| vec![only]);
        let (gap_ms, longest_ms) =
            (chance::pick(&[500, 1_500, 4_000]), chance::pick(&[500, 3_000, 8_000]));
        while now() < end {
            let gap = chance::millis(0..gap_ms);
            let targeted = match chance::one_in(2) {
                true => timeout(2 * gap, moments::next(chance::pick(self.moments))).await.flatten(),
                false => None,
            };
            sleep(if targeted.is_some() { chance::millis(0..6) } else { gap }).await;
            let victim = targeted.filter(|_| !chance::one_in(4)).unwrap_or_else(|| self.victim());
            let length = chance::millis(0..if chance::one_in(40) { 28_000 } else { longest_ms });
            self.inject(chance::pick(&kinds), victim, length);
        }
        sleep(self.healed_at.saturating_sub(now())).await;
        self.has_lost_disk
    }

    /// Takes a disk from the journal and often every executor's, and cuts all power, so that every
    /// program must be rebuilt from the copies that are left.
    pub async fn test_redundancy(mut self) {
        self.inject(DiskLoss, Host::Outside, chance::millis(0..500));
        self.inject(Blackout, Host::Outside, chance::millis(0..500));
        if chance::one_in(2) {
            self.cluster.all(Host::Executor).into_iter().for_each(|it| self.cluster.wipe_cache(it));
        }
        sleep(self.healed_at - now()).await;
    }

    /// One fault that the cluster must survive, and that lasts longer than any stall may.
    pub async fn sustained_fault(mut self, fault: Fault, length: Duration) {
        let victim = self.victim();
        self.inject(fault, victim, length);
        sleep(self.healed_at - now()).await;
    }

    fn victim(&self) -> Host {
        let leaders = self.cluster.leaders();
        match chance::within(0..5) {
            0 if !leaders.is_empty() => chance::pick(&leaders).0,
            1 | 2 => self.any(Host::Executor),
            _ => chance::pick(&self.cluster.hosts),
        }
    }

    pub fn inject(&mut self, fault: Fault, host: Host, length: Duration) {
        tracing::warn!("FAULT {fault:?} of {host} for {length:.3?}");
        tally(fault.name());
        let (cluster, until) = (self.cluster.clone(), now() + length);
        self.healed_at = self.healed_at.max(until);
        let hosts = cluster.hosts.iter().copied();
        let others = hosts.clone().chain([Host::Metadata, Host::Store]).filter(|it| *it != host);
        if matches!(fault, WorkerLoss | Terminate) {
            let unsettled_until = &mut cluster.history().impairments.unsettled_until;
            *unsettled_until = Some(until).max(*unsettled_until);
        }
        match fault {
            Kill => cluster.kill(host, until),
            PowerCut => cluster.cut_power(host, until),
            Pause => {
                self.note(host, Impairment::Paused, until);
                cluster.process(host).inspect(|pid| world::pause(*pid, until, chance::one_in(3)));
            }
            WorkerLoss => cluster.workers(self.any(Host::Executor)).harm(until),
            Terminate => cluster.terminate(host),
            Isolate => others.for_each(|other| self.block(host, other, [true, true], length)),
            Partition => {
                self.partition(host, others.filter(|_| chance::one_in(2)).collect(), length)
            }
            CutFromControllers => self.cut_from_controllers(length),
            CutFromExecutors => {
                self.partition(self.any(Host::Anchor), cluster.all(Host::Executor), length)
            }
            CutFromStore => self.partition(self.any(Host::Executor), vec![Host::Store], length),
            CutFromMetadata => {
                self.partition(self.any(Host::Executor), vec![Host::Metadata], length);
            }
            CutFromJournal => self.cut_from_journal(length.min(Duration::from_secs(2))),
            DelayLink => self.delay_link(length.min(Duration::from_millis(2_500))),
            Slow => self.slow_down(host, length),
            PacketLoss => {
                self.note(host, Impairment::Slow, until);
                net::lose_packets(host, chance::pick(&[10, 30, 100]), until);
            }
            LargePacketLoss => self.lose_large_packets(until),
            UdpBlocked => datagrams::drop_all(until),
            ResetConnections => {
                self.note(host, Impairment::Unreliable, now());
                net::sever(host);
            }
            ClockJump => cluster.set_wall_clock(host),
            RackLoss => hosts
                .filter(|it| rack(*it) == rack(host))
                .for_each(|it| cluster.cut_power(it, until)),
            Blackout => hosts.for_each(|it| cluster.cut_power(it, chance::within(now()..=until))),
            DiskLoss => self.lose_disk(until),
            DiskFull => {
                let bookie = self.any(Host::Bookie);
                self.note(bookie, Impairment::Unreliable, until);
                cluster.disk(bookie).fill(until);
            }
            Outage => self.silence(chance::pick(&[Host::Metadata, Host::Store]), until),
            Flakiness => {
                let service = chance::pick(&[&cluster.metadata_service, &cluster.store_service]);
                self.note(service.host, Impairment::Unreliable, until);
                service.make_flaky(until);
            }
            SlowDisk => self.slow_disk(until),
            HungDisk => {
                let executor = self.any(Host::Executor);
                self.note(executor, Impairment::Unreliable, until);
                cluster.cache_disk(executor).slowness.hang(until);
            }
            FullCache => {
                let executor = self.any(Host::Executor);
                self.note(executor, Impairment::Unreliable, until);
                cluster.history().has_executor_without_cache = true;
                cluster.cache_disk(executor).fill(until);
            }
            CacheLoss => {
                let executor = self.any(Host::Executor);
                cluster.cut_power(executor, until);
                cluster.lose_cache(executor);
            }
            CutFromHolders => {
                let (executor, mut others) =
                    (self.any(Host::Executor), cluster.all(Host::Executor));
                others.retain(|it| *it != executor && !chance::one_in(3));
                self.partition(executor, others, length);
            }
            HoldersLoss => self.lose_holders(until),
            ObjectCorruption => cluster.damage_object(),
            StoreLoss => cluster.empty_store(),
            CacheCorruption => cluster.damage_cache(self.any(Host::Executor)),
            BadWrites => cluster.objects.corrupt_writes(until),
            EarlyCorruption => {
                cluster.history().has_early_corruption = true;
                cluster.objects.corrupt_after_first_read(until);
            }
        }
    }

    fn any(&self, role: fn(u8) -> Host) -> Host {
        chance::pick(&self.cluster.all(role))
    }

    fn partition(&self, host: Host, others: Vec<Host>, length: Duration) {
        for &other in &others {
            let ways = chance::pick(&[[true, true], [true, false], [false, true]]);
            self.block(host, other, ways, length);
        }
    }

    fn cut_from_controllers(&self, length: Duration) {
        let anchor = chance::one_in(2).then(|| self.any(Host::Anchor));
        for host in anchor.into_iter().chain([self.any(Host::Executor)]) {
            for controller in self.cluster.all(Host::Controller) {
                self.block(host, controller, [true, true], length);
            }
        }
    }

    fn cut_from_journal(&self, length: Duration) {
        let (cluster, executor) = (self.cluster.clone(), self.any(Host::Executor));
        self.partition(executor, cluster.all(Host::Bookie), length);
        tokio::spawn(async move {
            sleep(length).await;
            cluster.kill(executor, now());
        });
    }

    fn delay_link(&self, length: Duration) {
        let [executor, anchor] = [Host::Executor, Host::Anchor].map(|role| self.any(role));
        self.block(executor, anchor, [true, false], length);
    }

    /// Between one executor and one anchor, between the leader and every executor, or anywhere.
    fn lose_large_packets(&self, until: Duration) {
        let (host, others) = match (chance::within(0..3), self.cluster.leaders().first()) {
            (0, _) => (self.any(Host::Executor), vec![self.any(Host::Anchor)]),
            (1, Some((leader, _))) => (*leader, self.cluster.all(Host::Executor)),
            _ => {
                let (host, hosts) = (self.victim(), self.cluster.hosts.iter().copied());
                (host, hosts.filter(|it| *it != host && chance::one_in(2)).collect())
            }
        };
        let (bytes_max, ways) = (chance::pick(&[100, 600, 1_400]), chance::within(0..3));
        for other in others {
            for (way, (from, to)) in (1..).zip([(host, other), (other, host)]) {
                if ways != way {
                    net::limit_packets(from, to, bytes_max, until);
                }
            }
            self.note(host, Impairment::CutOffFrom(other), until);
        }
    }

    fn slow_down(&self, host: Host, length: Duration) {
        self.note(host, Impairment::Slow, now() + length);
        net::slow_down(host, chance::millis(10..chance::pick(&[100, 1_500])), now() + length);
    }

    pub fn block(&self, host: Host, other: Host, [out, back]: [bool; 2], length: Duration) {
        for (from, to) in
            [out.then_some((host, other)), back.then_some((other, host))].into_iter().flatten()
        {
            net::block(from, to, now() + length);
        }
        self.note(host, Impairment::CutOffFrom(other), now() + length);
    }

    pub fn silence(&self, store: Host, until: Duration) {
        self.note(store, Impairment::Paused, until);
        net::silence(store, until);
    }

    fn lose_holders(&self, until: Duration) {
        self.silence(Host::Store, chance::within(now()..=until));
        let (all, count) = (self.cluster.all(Host::Executor), chance::pick(&[2, 3]));
        let first = self.any(Host::Executor);
        let lost = all.iter().cycle().skip_while(|it| **it != first).take(all.len().min(count));
        lost.for_each(|it| self.cluster.cut_power(*it, until));
    }

    fn lose_disk(&mut self, until: Duration) {
        if !std::mem::replace(&mut self.has_lost_disk, true) {
            let bookie = self.any(Host::Bookie);
            self.cluster.cut_power(bookie, until);
            let disk = self.cluster.disk(bookie);
            match chance::within(0..3) {
                0 => disk.revert_to(Duration::ZERO),
                1 => disk.revert_to(now().saturating_sub(chance::millis(0..2_000))),
                _ => disk.corrupt_entries(),
            }
        }
    }

    fn slow_disk(&self, until: Duration) {
        let host = chance::pick(&[self.any(Host::Executor), self.any(Host::Bookie), Host::Store]);
        let slowness = match host {
            Host::Executor(_) => self.cluster.cache_disk(host).slowness,
            Host::Bookie(_) => self.cluster.disk(host).slowness,
            _ => self.cluster.store_service.slowness.clone(),
        };
        self.note(host, Impairment::Unreliable, until);
        slowness.begin(until);
    }

    fn note(&self, host: Host, impairment: Impairment, until: Duration) {
        self.cluster.history().impairments.add(host, impairment, until);
    }
}
