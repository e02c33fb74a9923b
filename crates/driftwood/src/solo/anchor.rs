//! A real anchor inside this process, and the executor's end of a link to it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anstream::eprintln;
use anyhow::{Context, ensure};
use driftwood_anchor::{Anchor, Config, Monitor, OutsideTcp, Trust};
use driftwood_net::{Encoding, Inbound, Network, Outbound, Tcp, handshake};
use driftwood_protocol::control::{AnchorSettings, Binding, BoundSecret, Secret, UrlKey};
use driftwood_protocol::link::{FromAnchor, Retirement, ToAnchor};
use driftwood_protocol::timeouts::KEEPALIVE;
use driftwood_protocol::{Boot, Epoch, ProgramId, Spec, StreamId};
use driftwood_runtime::{Input, Program};
use tokio::sync::oneshot;
use tokio::task::JoinHandle;
use tokio::time::{Interval, MissedTickBehavior, interval, sleep};

const EPOCH: Epoch = Epoch(1);
const DELIVERY_POLL: Duration = Duration::from_millis(10);
const LINK_BROKE: &str = "lost the link to the program's anchor";

/// Holds the sockets of one program.
pub struct OwnAnchor {
    boot: Boot,
    program: ProgramId,
    app: String,
    resume_ms: u64,
    /// Until it has been shown.
    url: Option<String>,
    inbound: Inbound,
    outbound: Outbound,
    keepalive: Interval,
    monitor: Monitor,
    stop: oneshot::Sender<()>,
    served: JoinHandle<Result<(), driftwood_anchor::Error>>,
}

impl OwnAnchor {
    /// Starts one that takes users at `listen`.
    pub async fn start(
        spec: &Spec,
        listen: String,
        secrets: BTreeMap<String, Secret>,
    ) -> anyhow::Result<Self> {
        // Whoever could guess these could take the program's place on the link.
        let (boot, executor) = (Boot(rand::random()), Boot(rand::random()));
        let needs_trust = spec.egress.iter().any(|rule| rule.to.scheme.is_encrypted());
        let wildcard = listen.starts_with("0.0.0.0:") || listen.starts_with("[::]:");
        let anchor = Anchor::bind(Config {
            boot,
            listen,
            link_listen: "127.0.0.1:0".into(),
            advertise: wildcard.then(|| "127.0.0.1".into()),
            cluster: Arc::new(Tcp),
            outside: Arc::new(OutsideTcp),
            trust: if needs_trust { Trust::system_and(&[])? } else { Trust::nobody() },
        })
        .await?;

        let url_key = UrlKey(Secret(format!("{:032x}", rand::random::<u128>())));
        let url = Some(url_key.url(anchor.url(), spec.id));
        let socket = Tcp.connect(anchor.link_address()).await.context(LINK_BROKE)?;
        // Whoever runs the program has chosen both the secrets and the rules.
        let hosts = spec.egress.iter().map(|rule| (&rule.to).into()).collect();
        let binding = Binding { apps: [spec.app.clone()].into(), hosts };
        let bind = |(name, value)| (name, BoundSecret { value, binding: binding.clone() });
        let settings = AnchorSettings {
            url_key,
            secrets: secrets.into_iter().map(bind).collect(),
            executors: vec![executor],
            ..AnchorSettings::default()
        };
        let monitor = anchor.monitor();
        let (stop, stopped) = oneshot::channel();
        let served = tokio::spawn(anchor.serve_standalone(settings, async { _ = stopped.await }));
        // It refuses every link until it has adopted its settings.
        tokio::task::yield_now().await;

        let (inbound, mut outbound) = handshake(socket, Encoding::Compact).await?;
        outbound.push(&ToAnchor::Hello { executor, anchor: boot });
        let mut keepalive = interval(KEEPALIVE);
        keepalive.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Ok(Self {
            boot,
            program: spec.id,
            app: spec.app.clone(),
            resume_ms: spec.resume_ms,
            url,
            inbound,
            outbound,
            keepalive,
            monitor,
            stop,
            served,
        })
    }

    /// Lets peers have the program's last output, and closes their connections.
    pub async fn stop(mut self) -> anyhow::Result<()> {
        let retirement = Retirement { program: self.program, epoch: EPOCH };
        self.outbound.send(&ToAnchor::Retire(retirement)).await.context(LINK_BROKE)?;
        // The anchor gives up on peers that have stopped reading.
        while self.monitor.read().undelivered > 0 {
            sleep(DELIVERY_POLL).await;
        }
        drop(self.stop);
        Ok(self.served.await??)
    }

    pub(super) async fn attach(&mut self, program: &mut Program) -> anyhow::Result<()> {
        let attach = ToAnchor::Attach {
            program: self.program,
            epoch: EPOCH,
            app: self.app.clone(),
            // With no journal, there is little to gain.
            max_delay_ms: 0,
            resume_ms: self.resume_ms,
            access: Default::default(),
            holdings: program.attach(self.boot),
        };
        self.outbound.send(&attach).await.context(LINK_BROKE)?;
        let answer = self.inbound.recv().await.context(LINK_BROKE)?;
        ensure!(matches!(answer, FromAnchor::Attached { .. }), "the anchor answered {answer:?}");
        program.deliver(Input::Route(Some(self.boot)));
        Ok(())
    }

    /// Shows where users can connect, once.
    pub(super) fn announce(&mut self) {
        if let Some(url) = self.url.take() {
            eprintln!("listening on {url}");
        }
    }

    pub(super) async fn send_output(&mut self, program: &mut Program) -> anyhow::Result<()> {
        while let Some((stream, frame)) = program.poll_output() {
            self.outbound.push(&ToAnchor::Frame(self.program, stream.serial, frame));
        }
        self.outbound.flush().await.context(LINK_BROKE)
    }

    /// Waits until there is input for the program, or a ping to send. Cancel safe.
    pub(super) async fn deliver_input(&mut self, program: &mut Program) -> anyhow::Result<()> {
        let mut next = tokio::select! {
            biased;
            _ = self.keepalive.tick() => {
                self.outbound.push(&ToAnchor::PING);
                None
            }
            message = self.inbound.recv() => Some(message.context(LINK_BROKE)?),
        };
        while let Some(message) = next {
            if let FromAnchor::Frame(_, serial, frame) | FromAnchor::Gathered(_, serial, frame) =
                message
            {
                program.deliver(Input::Frame(StreamId { anchor: self.boot, serial }, frame));
            }
            next = self.inbound.try_recv().context(LINK_BROKE)?;
        }
        Ok(())
    }
}
