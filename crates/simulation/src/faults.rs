//! What can go wrong. Every fault ends by itself, at a time that is known when it begins.

/// A kind of fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// `kill -9`.
    Kill,
    /// Like `Kill`, but peers are not told, and what was not synced or sent is lost.
    PowerCut,
    /// `SIGSTOP`, or a suspended machine.
    Pause,
    /// Some of an executor's workers are killed, and some are stopped.
    WorkerLoss,
    /// `SIGTERM`.
    Terminate,
    /// Cut off from the whole cluster, both ways.
    Isolate,
    /// Cut off from some machines, each one way or both.
    Partition,
    /// An executor that works on is cut off from the controllers, and perhaps an anchor is too.
    CutFromControllers,
    /// An anchor is cut off from every executor, and from nothing else.
    CutFromExecutors,
    /// An executor is cut off from the object store, and from nothing else.
    CutFromStore,
    /// An executor is cut off from the metadata store, and from nothing else.
    CutFromMetadata,
    /// An executor is cut off from the journal, runs ahead of it for a moment, and is killed.
    CutFromJournal,
    /// What an executor sends to an anchor is delayed, too briefly for either to hang up.
    DelayLink,
    /// A machine's packets are delayed.
    Slow,
    /// A machine loses up to a tenth of its packets.
    PacketLoss,
    /// Some paths lose every large packet, each one way or both, as with a wrong MTU.
    LargePacketLoss,
    /// No UDP gets through anywhere.
    UdpBlocked,
    /// Some of a machine's connections within the cluster are reset.
    ResetConnections,
    /// A wall clock is set forward or back, by up to two hours.
    ClockJump,
    /// A rack loses power.
    RackLoss,
    /// Every machine does.
    Blackout,
    /// A bookie comes back with a disk that is old, empty or damaged.
    DiskLoss,
    /// A bookie refuses entries.
    DiskFull,
    /// The metadata store or the object store cannot be reached.
    Outage,
    /// One of them fails calls, some of which it carries out.
    Flakiness,
    /// An executor's, a bookie's or the object store's disk takes up to seconds for each request.
    SlowDisk,
    /// An executor's disk answers nothing.
    HungDisk,
    /// An executor's disk is full.
    FullCache,
    /// An executor loses power, and comes back without any of the files of which the store has good copies.
    CacheLoss,
    /// An executor is cut off from some other executors, and from nothing else.
    CutFromHolders,
    /// Two or three executors lose power together, and the object store is out for a part of that time.
    HoldersLoss,
    /// The store corrupts or loses an object, of which an executor has a good copy.
    ObjectCorruption,
    /// It loses all such objects at once.
    StoreLoss,
    /// An executor's files are corrupted or lost, of which the store has good copies.
    CacheCorruption,
    /// The store corrupts or loses new layers as they arrive, and says that they are stored.
    BadWrites,
    /// It does so just after they have first been read, which leaves a program's memory as its only
    /// good copy. No other fault may strike meanwhile, and no program may fail.
    EarlyCorruption,
}

use Fault::*;

/// The faults that hit one node with no warning.
pub const SUDDEN: [Fault; 6] = [CutFromControllers, Kill, PowerCut, Pause, Isolate, Partition];
/// Those that the cluster must survive, however long they last.
pub const SURVIVABLE: [Fault; 14] = [
    FullCache,
    CutFromHolders,
    CutFromMetadata,
    LargePacketLoss,
    HungDisk,
    CutFromExecutors,
    CutFromStore,
    CutFromControllers,
    Kill,
    PowerCut,
    Pause,
    Isolate,
    Partition,
    RackLoss,
];
pub const ALL: [Fault; 34] = [
    FullCache,
    CacheLoss,
    CutFromHolders,
    HoldersLoss,
    CutFromMetadata,
    LargePacketLoss,
    HungDisk,
    WorkerLoss,
    CutFromExecutors,
    CutFromStore,
    CutFromJournal,
    DiskFull,
    CutFromControllers,
    DelayLink,
    Kill,
    PowerCut,
    Pause,
    Terminate,
    Isolate,
    Partition,
    Slow,
    PacketLoss,
    UdpBlocked,
    ResetConnections,
    ClockJump,
    RackLoss,
    Blackout,
    DiskLoss,
    Outage,
    Flakiness,
    SlowDisk,
    ObjectCorruption,
    StoreLoss,
    CacheCorruption,
];

impl Fault {
    /// What it is tallied as.
    pub fn name(self) -> &'static str {
        match self {
            Kill => "fault: kill",
            PowerCut => "fault: power cut",
            Pause => "fault: pause",
            Terminate => "fault: terminate",
            Isolate => "fault: isolation",
            Partition => "fault: partition",
            CutFromControllers => "fault: executor without the controllers",
            CutFromExecutors => "fault: anchor without the executors",
            CutFromStore => "fault: executor without the store",
            CutFromMetadata => "fault: executor without the metadata store",
            CutFromJournal => "fault: executor ahead of its journal",
            DelayLink => "fault: link held up",
            Slow => "fault: slow network",
            PacketLoss => "fault: packet loss",
            LargePacketLoss => "fault: loss of large packets",
            UdpBlocked => "fault: no UDP",
            ResetConnections => "fault: reset connections",
            ClockJump => "fault: clock jump",
            RackLoss => "fault: rack loss",
            Blackout => "fault: blackout",
            DiskLoss => "fault: old, empty or damaged disk",
            DiskFull => "fault: full disk",
            Outage => "fault: store outage",
            Flakiness => "fault: flaky store",
            SlowDisk => "fault: slow disk",
            FullCache => "fault: executor's disk full",
            CacheLoss => "fault: executor's disk lost",
            CutFromHolders => "fault: executor without other executors",
            HoldersLoss => "fault: several executors lost, and the store out",
            HungDisk => "fault: hung disk",
            ObjectCorruption => "fault: corrupt or lost object",
            StoreLoss => "fault: emptied store",
            WorkerLoss => "fault: killed or stopped workers",
            CacheCorruption => "fault: corrupt or lost cached files",
            BadWrites => "fault: bad writes to the store",
            EarlyCorruption => "fault: corruption of new layers",
        }
    }
}
