//! One machine's proof of membership.

use std::fmt;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use crate::handshake::{Identity, read_certificates, read_roots};
use crate::members::MemberVerifier;
use crate::{
    AUTHORITY_FILE, Acceptor, Certificate, Connector, Error, IDENTITY_FILE, Role, Roles, file_error,
};

/// A key, a certificate for it, and the authority by which to judge others. Cheap to clone.
#[derive(Clone)]
pub struct Credentials {
    dir: PathBuf,
    pem: Arc<[Vec<u8>; 2]>,
    certificate: Certificate,
    /// The host that every later certificate must be for too.
    host: Arc<OnceLock<String>>,
    connector: Connector,
    to_controllers: Connector,
    to_metadata_nodes: Connector,
    to_bookies: Connector,
    members: Acceptor,
    anyone: Acceptor,
}

impl Credentials {
    /// Reads what [`Authority::issue`](crate::Authority::issue) wrote.
    pub fn load(dir: &Path) -> Result<Self, Error> {
        let dir = std::path::absolute(dir).map_err(file_error(dir))?;
        let (authority_file, file) = (dir.join(AUTHORITY_FILE), dir.join(IDENTITY_FILE));
        let roots = read_roots(&authority_file)?;
        let identity = Identity::read(&file, &file)?;
        let acceptor = |admits_anonymous| {
            let verifier = MemberVerifier::new(roots.clone(), admits_anonymous);
            verifier.map(|it| Acceptor::new(it, &identity)).map_err(file_error(&authority_file))
        };
        let connector = |servers| Connector::new(roots.clone(), servers, Some(&identity));
        let read = |file: &Path| fs::read(file).map_err(file_error(file));
        Ok(Self {
            pem: Arc::new([read(&authority_file)?, read(&file)?]),
            certificate: Certificate(Arc::new(read_certificates(&file)?.swap_remove(0))),
            host: Arc::default(),
            members: acceptor(false)?,
            anyone: acceptor(true)?,
            connector: connector(Roles::ALL),
            to_controllers: connector(Role::Controller.into()),
            to_metadata_nodes: connector(Role::Metadata.into()),
            to_bookies: connector(Roles::from_iter([Role::Journal, Role::Store])),
            dir,
        })
    }

    /// Reads the files again, for the future connections of every clone. If they cannot be used,
    /// nothing changes.
    pub fn reload(&self) -> Result<(), Error> {
        let newer = Self::load(&self.dir)?;
        self.host.get().map_or(Ok(()), |host| newer.insist_on_host(host))?;
        self.connector.replace_with(&newer.connector);
        self.to_controllers.replace_with(&newer.to_controllers);
        self.to_metadata_nodes.replace_with(&newer.to_metadata_nodes);
        self.to_bookies.replace_with(&newer.to_bookies);
        self.members.replace_with(&newer.members);
        self.anyone.replace_with(&newer.anyone);
        Ok(())
    }

    /// Fails unless members that dial `host` would accept this certificate. From then on, so does a
    /// [reload](Self::reload).
    pub fn insist_on_host(&self, host: &str) -> Result<(), Error> {
        if !self.certificate.covers(&format!("{host}:0")) {
            let problem =
                format!("the certificate is not for {host}, at which other nodes dial this one");
            return Err(file_error(&self.identity_file())(problem));
        }
        self.host.get_or_init(|| host.to_owned());
        Ok(())
    }

    /// What this machine may act as.
    pub fn roles(&self) -> Roles {
        self.certificate.roles()
    }

    /// Dials members of any role, as a member.
    pub fn connector(&self) -> &Connector {
        &self.connector
    }

    /// Dials only controllers.
    pub fn to_controllers(&self) -> Connector {
        self.to_controllers.clone()
    }

    /// Dials only metadata nodes.
    pub fn to_metadata_nodes(&self) -> Connector {
        self.to_metadata_nodes.clone()
    }

    /// Dials only journal nodes and store nodes.
    pub fn to_bookies(&self) -> Connector {
        self.to_bookies.clone()
    }

    /// Admits members and nobody else.
    pub fn for_members(&self) -> &Acceptor {
        &self.members
    }

    /// Also admits those who show no certificate, and must prove themselves in some other way.
    pub fn for_anyone(&self) -> &Acceptor {
        &self.anyone
    }

    /// The folder that they were read from.
    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// The authority's certificate, for a server with a TLS library of its own.
    pub fn authority_file(&self) -> PathBuf {
        self.dir.join(AUTHORITY_FILE)
    }

    /// The key and then the certificate, likewise.
    pub fn identity_file(&self) -> PathBuf {
        self.dir.join(IDENTITY_FILE)
    }

    /// What was in the [`authority_file`](Self::authority_file).
    pub fn authority_pem(&self) -> &[u8] {
        &self.pem[0]
    }

    /// What was in the [`identity_file`](Self::identity_file).
    pub fn identity_pem(&self) -> &[u8] {
        &self.pem[1]
    }
}

/// Leaves the key out.
impl fmt::Debug for Credentials {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Credentials").field(&self.dir).finish()
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;
    use crate::Authority;

    fn member(authority: &Path, name: &str) -> Credentials {
        Authority::open(authority)
            .unwrap()
            .issue(&[name], Roles::ALL, &authority.join(name))
            .unwrap();
        Credentials::load(&authority.join(name)).unwrap()
    }

    async fn can_connect(client: &Connector, address: &str, server: &Acceptor) -> bool {
        let (near, far) = tokio::io::duplex(1 << 16);
        let (client, server) = tokio::join!(client.secure(address, near), server.secure(far));
        client.is_ok() && server.is_ok()
    }

    #[tokio::test]
    async fn members_connect_only_to_members_and_only_under_their_own_names() {
        let [ours, theirs] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let (a, b) = (member(ours.path(), "a"), member(ours.path(), "::1"));
        assert!(can_connect(a.connector(), "[::1]:1", b.for_members()).await);
        assert!(can_connect(b.connector(), "a:1", a.for_members()).await);
        assert!(!can_connect(b.connector(), "c:1", a.for_members()).await);

        let outsider = member(theirs.path(), "a");
        assert!(!can_connect(b.connector(), "a:1", outsider.for_anyone()).await);
        fs::copy(a.authority_file(), outsider.authority_file()).unwrap();
        let impostor = Credentials::load(&theirs.path().join("a")).unwrap();
        assert!(!can_connect(impostor.connector(), "a:1", a.for_members()).await);
        assert!(!can_connect(impostor.connector(), "a:1", a.for_anyone()).await);

        let operator = Connector::trusting(ours.path(), Role::Controller.into()).unwrap();
        assert!(!can_connect(&operator, "a:1", a.for_members()).await);
        assert!(can_connect(&operator, "a:1", a.for_anyone()).await);
    }

    #[tokio::test]
    async fn a_server_learns_its_callers_roles_and_no_outsider_passes_for_an_anchor() {
        let [ours, theirs] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let server = member(ours.path(), "s");
        let roles_seen = async |authority: &Path, roles| {
            let dir = authority.join("caller");
            Authority::open(authority).unwrap().issue(&["caller"], roles, &dir).unwrap();
            fs::copy(server.authority_file(), dir.join(AUTHORITY_FILE)).unwrap();
            let (caller, (near, far)) =
                (Credentials::load(&dir).unwrap(), tokio::io::duplex(1 << 16));
            let (_, seen) = tokio::join!(
                caller.connector().secure("s:1", near),
                server.for_members().secure(far)
            );
            seen.ok().and_then(|(_, shown)| Some(shown?.roles()))
        };
        let both = [Role::Executor, Role::Journal].into_iter().collect();
        for roles in [Role::Anchor.into(), both, Roles::ALL] {
            assert_eq!(roles_seen(ours.path(), roles).await, Some(roles));
            assert_eq!(roles_seen(theirs.path(), roles).await, None);
        }
    }

    #[tokio::test]
    async fn an_enrolled_executor_passes_for_its_host_only_as_an_executor() {
        for (host, address) in [("C1", "c1:1"), ("10.0.0.2", "10.0.0.2:1"), ("0::1", "[::1]:1")] {
            let dir = tempfile::tempdir().unwrap();
            let (node, folder) = (member(dir.path(), "a"), dir.path().join("enrolled"));
            Authority::read(dir.path()).unwrap().enrol(host).unwrap().write(&folder).unwrap();
            let enrolled = Credentials::load(&folder).unwrap();
            enrolled.insist_on_host(host).unwrap();
            assert!(can_connect(node.connector(), address, enrolled.for_members()).await);
            assert!(!can_connect(node.connector(), "c2:1", enrolled.for_members()).await);

            let operator = Connector::trusting(dir.path(), Role::Controller.into()).unwrap();
            let browser = rustls::ClientConfig::builder_with_provider(crate::handshake::provider())
                .with_safe_default_protocol_versions()
                .unwrap()
                .with_root_certificates(read_roots(&node.authority_file()).unwrap())
                .with_no_client_auth();
            let of_nodes = [node.to_controllers(), node.to_metadata_nodes(), node.to_bookies()];
            for client in of_nodes.into_iter().chain([operator, Connector::of(browser)]) {
                assert!(can_connect(&client, "a:1", node.for_anyone()).await);
                assert!(!can_connect(&client, address, enrolled.for_anyone()).await);
            }
        }
    }

    #[test]
    fn only_their_owner_can_read_keys() {
        let dir = tempfile::tempdir().unwrap();
        for key in [member(dir.path(), "a").identity_file(), dir.path().join("ca.key")] {
            assert_eq!(fs::metadata(key).unwrap().permissions().mode() & 0o077, 0);
        }
    }
}
