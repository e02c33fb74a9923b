//! An anchor, a controller that does what the test says, and the means to play its other peers.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use driftwood_anchor::{
    Anchor, Config, Error, Handover, Listeners, Membership, Options, OutsideTcp, Trust,
};
use driftwood_net::{Encoding, Inbound, Listener, Network, Pipes, Socket, Tcp, handshake};
use driftwood_protocol::control::{
    AnchorOrder, AnchorReport, AnchorSettings, Binding, BoundSecret, Down, Greeting, Secret, Up,
    UrlKey,
};
use driftwood_protocol::link::ToAnchor;
use driftwood_protocol::timeouts::VITALS_EVERY;
use driftwood_protocol::{Boot, EgressRule, Serial, Term};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinHandle;
use tokio::time::timeout;

use crate::executor::{APP, Executor, Link, PROGRAM};

pub const ANCHOR: Boot = Boot(100);
pub const EXECUTOR: Boot = Boot(1);
pub const SWITCHING: &str = "HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\n\r\n";

/// What is added to the request of a user on a real socket.
pub const FORWARDED: &str = "X-Forwarded-For: 127.0.0.1\r\nX-Forwarded-Proto: http\r\n";

pub fn settings() -> AnchorSettings {
    let hosts = ["localhost", "127.0.0.1"].map(|host| host.parse().unwrap()).into();
    let binding = Binding { apps: [APP.into()].into(), hosts };
    AnchorSettings {
        url_key: UrlKey(Secret("url key".into())),
        secrets: [("KEY".into(), BoundSecret { value: Secret("sesame".into()), binding })].into(),
        executors: vec![EXECUTOR],
        ..AnchorSettings::default()
    }
}

pub fn credential() -> String {
    settings().url_key.credential(PROGRAM)
}

/// Takes the anchor's next call, as a leader.
async fn lead(
    control: &mut dyn Listener,
    settings: AnchorSettings,
) -> (JoinHandle<()>, mpsc::UnboundedSender<AnchorOrder>, Inbound) {
    let (mut reports, mut outbound) =
        handshake(control.accept().await.unwrap(), Encoding::Json).await.unwrap();
    reports.recv::<Greeting>().await.unwrap();
    outbound.push(&Down::<()>::Cluster(Default::default()));
    let (orders, mut unsent) = mpsc::unbounded_channel();
    orders.send(AnchorOrder::Settings(settings)).unwrap();
    let controller = tokio::spawn(async move {
        let mut next = None;
        while outbound.send(&next.map_or(Down::Leading(Term(1)), Down::Message)).await.is_ok() {
            let Ok(order) = timeout(VITALS_EVERY, unsent.recv()).await else {
                next = None;
                continue;
            };
            next = Some(if let Some(order) = order { order } else { return });
        }
    });
    (controller, orders, reports)
}

const ANY_PORT: &str = "127.0.0.1:0";

pub struct Rig {
    pub anchor: JoinHandle<Result<(), Error>>,
    pub terminate: Option<oneshot::Sender<()>>,
    pub controller: JoinHandle<()>,
    network: Arc<dyn Network>,
    address: String,
    link_address: String,
    control: Box<dyn Listener>,
    orders: mpsc::UnboundedSender<AnchorOrder>,
    reports: Inbound,
    handover: Handover,
    settings: AnchorSettings,
}

fn config(cluster: Arc<dyn Network>, outside: Arc<dyn Network>, trust: Trust) -> (Config, Options) {
    let [listen, link_listen] = [ANY_PORT; 2].map(String::from);
    let jwks_hosts = vec!["127.0.0.1".parse().unwrap()];
    (
        Config { boot: ANCHOR, listen, link_listen, advertise: None, cluster, outside, trust },
        Options { jwks_hosts, ..Options::default() },
    )
}

impl Rig {
    pub async fn on_sockets() -> Self {
        Self::trusting(Trust::nobody()).await
    }

    pub async fn trusting(trust: Trust) -> Self {
        Self::start(Arc::new(Tcp), Arc::new(OutsideTcp), trust, 4).await
    }

    pub async fn on_pipes() -> Self {
        let pipes = Arc::new(Pipes::default());
        Self::start(pipes.clone(), pipes, Trust::nobody(), 1).await
    }

    async fn start(
        network: Arc<dyn Network>,
        outside: Arc<dyn Network>,
        trust: Trust,
        threads: usize,
    ) -> Self {
        let (config, options) = config(network.clone(), outside, trust);
        let anchor = Anchor::bind_with(config, options).await.unwrap();
        anchor.spread_over(threads.try_into().unwrap()).unwrap();
        Self::around(anchor, network, settings()).await
    }

    /// For an anchor on pipes. Its successor has other ports.
    pub async fn replace_anchor(&mut self) {
        let network = self.network.clone();
        let listen = async || network.listen(ANY_PORT).await.unwrap();
        let listeners = Listeners { users: listen().await, links: listen().await };
        let (config, options) = config(network.clone(), network.clone(), Trust::nobody());
        let mut anchor = Anchor::succeed(listeners, config, options).unwrap();
        let frozen = self.handover.freeze().await;
        let (state, (sockets, _)) = (frozen.state(), frozen.commit());
        anchor.take_over(anchor.handover().load(&state, sockets).unwrap());
        *self = Self::around(anchor, network, self.settings.clone()).await;
    }

    /// Hands over to nobody, and returns a call to the port for links that came in the meantime.
    pub async fn hand_over_while_called(&self) -> Socket {
        let frozen = self.handover.freeze().await;
        let caller = self.network.connect(&self.link_address).await.unwrap();
        drop(frozen.commit());
        caller
    }

    async fn around(anchor: Anchor, network: Arc<dyn Network>, settings: AnchorSettings) -> Self {
        let (mut control, handover) = (network.listen(ANY_PORT).await.unwrap(), anchor.handover());
        let address = anchor.url().strip_prefix("ws://").unwrap().to_owned();
        let link_address = anchor.link_address().to_owned();

        let controllers = vec![format!("127.0.0.1:{}", control.port())];
        let membership = Membership {
            cluster: Default::default(),
            name: "anchor-0".into(),
            rack: "rack-0".into(),
            controllers,
        };
        let (terminate, terminated) = oneshot::channel();
        let anchor = tokio::spawn(anchor.serve(membership, async { _ = terminated.await }));

        let (controller, orders, reports) = lead(&mut *control, settings.clone()).await;
        let terminate = Some(terminate);
        Self {
            anchor,
            terminate,
            controller,
            network,
            address,
            link_address,
            control,
            orders,
            reports,
            handover,
            settings,
        }
    }

    /// The leader goes, and the anchor finds one with these settings.
    pub async fn change_leader(&mut self, settings: AnchorSettings) {
        self.controller.abort();
        self.settings = settings.clone();
        (self.controller, self.orders, self.reports) = lead(&mut *self.control, settings).await;
    }

    pub async fn next_report(&mut self) -> AnchorReport {
        let Up::Message(report) = self.reports.recv().await.unwrap() else { panic!("it hung up") };
        report
    }

    pub fn order(&self, order: AnchorOrder) {
        self.orders.send(order).unwrap();
    }

    pub async fn until_reported(&mut self, awaited: AnchorReport) {
        let awaited = Up::Message(awaited);
        while self.reports.recv::<Up<AnchorReport>>().await.unwrap() != awaited {}
    }

    pub async fn link_socket(&self) -> Socket {
        self.network.connect(&self.link_address).await.unwrap()
    }

    pub async fn call(&self, executor: Boot, anchor: Boot) -> Link {
        Link::over(self.link_socket().await, ToAnchor::Hello { executor, anchor }).await
    }

    /// Dials until the anchor has the executor in its settings.
    pub async fn link(&self) -> Link {
        loop {
            let mut link = self.call(EXECUTOR, ANCHOR).await;
            if link.answers_ping().await {
                return link;
            }
        }
    }

    pub async fn executor(&self) -> Executor {
        Executor::start(self.link().await).await
    }

    pub async fn user(&self, request: &str) -> Peer {
        let mut user = Peer(self.network.connect(&self.address).await.unwrap());
        user.write(request.replace("CREDENTIAL", &credential())).await;
        user
    }

    pub async fn get(&self) -> Peer {
        self.user("GET /CREDENTIAL HTTP/1.1\r\n\r\n").await
    }

    /// A user whose upgrade the program has accepted.
    pub async fn websocket(&self, executor: &mut Executor) -> (Peer, Serial) {
        let mut user = self.user("GET /CREDENTIAL HTTP/1.1\r\nUpgrade: websocket\r\n\r\n").await;
        let serial = executor.accept().await;
        let head = executor.read_head(serial).await.replace(FORWARDED, "");
        assert_eq!(head, "GET / HTTP/1.1\r\nUpgrade: websocket\r\n\r\n");
        executor.write(serial, SWITCHING);
        assert_eq!(user.read_head().await, SWITCHING);
        (user, serial)
    }

    /// An upstream server, and a rule such as `http://localhost` with its port added.
    pub async fn server(&self, origin: &str) -> (Server, EgressRule) {
        let listener = self.network.listen("127.0.0.1:0").await.unwrap();
        let to = format!("{origin}:{}", listener.port()).parse().unwrap();
        (Server(listener), EgressRule::new(to))
    }
}

pub struct Server(Box<dyn Listener>);

impl Server {
    pub async fn accept(&mut self) -> Peer {
        Peer(self.0.accept().await.unwrap())
    }

    /// For virtual time only, where an hour passes once nothing else can happen.
    pub async fn gets_no_connection(&mut self) -> bool {
        timeout(Duration::from_secs(3600), self.accept()).await.is_err()
    }
}

pub struct Peer(pub Socket);

impl Peer {
    pub async fn write(&mut self, bytes: impl AsRef<[u8]>) {
        self.0.writer.write_all(bytes.as_ref()).await.unwrap();
    }

    pub async fn read(&mut self, count: usize) -> Vec<u8> {
        let mut bytes = vec![0; count];
        self.0.reader.read_exact(&mut bytes).await.unwrap();
        bytes
    }

    pub async fn read_head(&mut self) -> String {
        let mut head = Vec::new();
        while !head.ends_with(b"\r\n\r\n") {
            head.extend(self.read(1).await);
        }
        String::from_utf8(head).unwrap()
    }

    pub async fn read_to_end(&mut self) -> Result<Vec<u8>, io::ErrorKind> {
        let mut bytes = Vec::new();
        self.0.reader.read_to_end(&mut bytes).await.map(|_| bytes).map_err(|error| error.kind())
    }

    /// The code of the Close frame that ends the connection.
    pub async fn read_close(&mut self) -> u16 {
        let frame = self.read_to_end().await.unwrap();
        assert_eq!((frame[0], usize::from(frame[1])), (0x88, frame.len() - 2), "{frame:?}");
        u16::from_be_bytes([frame[2], frame[3]])
    }
}
