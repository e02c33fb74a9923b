//! Makes certificates, and revokes them by replacing the authority that signed them.
//!
//! That is the one kind of revocation that all the stores' TLS libraries honour.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, KeyUsagePurpose,
    date_time_ymd,
};
use rustls::pki_types::UnixTime;

use crate::certificate::{enrolled_name, host_name};
use crate::handshake::{read_certificates, read_roots};
use crate::members::verify;
use crate::{AUTHORITY_FILE, Error, IDENTITY_FILE, Role, Roles, file_error};

/// What BookKeeper looks for in a client's certificate.
pub const MEMBER_ROLE: &str = "driftwood-node";

const KEY_FILE: &str = "ca.key";
const DAY: Duration = Duration::from_hours(24);
const LIFETIME_DAYS: u32 = 3650;

/// The name of a cluster's first authority. Java tells trusted ones apart by name, so its successors
/// each have another, which is the first line of the key's file.
const FIRST_NAME: &str = "Driftwood cluster authority";

/// A cluster's certificate authority, with the key that signs machines' certificates.
pub struct Authority {
    dir: PathBuf,
    name: String,
    key: KeyPair,
}

/// The files of one machine's credentials.
#[derive(serde::Serialize, serde::Deserialize)]
pub struct Folder {
    authority: String,
    identity: String,
}

impl Folder {
    /// Whether one has been written to `dir`.
    pub fn is_in(dir: &Path) -> bool {
        dir.join(IDENTITY_FILE).exists()
    }

    /// Puts them in `dir`.
    pub fn write(&self, dir: &Path) -> Result<(), Error> {
        write(&dir.join(AUTHORITY_FILE), &self.authority, 0o644)?;
        write(&dir.join(IDENTITY_FILE), &self.identity, 0o600)
    }
}

/// Refuses what may not be a machine's name in a certificate. Names under `.invalid` stand for roles.
pub fn check_host(name: &str) -> Result<(), String> {
    let is_label = |label: &str| {
        !label.is_empty() && label.chars().all(|c| c.is_ascii_alphanumeric() || "-_".contains(c))
    };
    let is_name = name.len() <= 253
        && name.split('.').all(is_label)
        && !name.to_ascii_lowercase().ends_with(".driftwood.invalid");
    if is_name || name.parse::<std::net::IpAddr>().is_ok() {
        return Ok(());
    }
    Err(format!("`{}` is neither a host name nor an IP address", name.escape_debug()))
}

impl Authority {
    /// The authority in `dir`, which is made if there is none.
    pub fn open(dir: &Path) -> Result<Self, Error> {
        let key_file = dir.join(KEY_FILE);
        // The certificate is written last, so if it exists, the key does too.
        if !dir.join(AUTHORITY_FILE).exists() {
            let first = Self::generate(dir, FIRST_NAME.to_owned())?;
            write(&key_file, &first.key.serialize_pem(), 0o600)?;
            write(&dir.join(AUTHORITY_FILE), &first.certificate()?, 0o644)?;
        }
        Self::read(dir)
    }

    /// The authority that is in `dir`.
    pub fn read(dir: &Path) -> Result<Self, Error> {
        let key_file = dir.join(KEY_FILE);
        let text = fs::read_to_string(&key_file).map_err(file_error(&key_file))?;
        let name = text.lines().next().filter(|line| line.starts_with(FIRST_NAME));
        let key = KeyPair::from_pem(&text).map_err(file_error(&key_file))?;
        Ok(Self { dir: dir.to_owned(), name: name.unwrap_or(FIRST_NAME).to_owned(), key })
    }

    /// Puts new [`Credentials`](crate::Credentials) in `dir`, for a machine that others dial by
    /// these names and addresses.
    pub fn issue(&self, names: &[&str], roles: Roles, dir: &Path) -> Result<(), Error> {
        self.folder(names, roles)?.write(dir)
    }

    /// The same for an executor that says that it is `host`, to be written there. Nobody has checked
    /// that, so only other nodes take the certificate for that host's, and only for an executor's.
    pub fn enrol(&self, host: &str) -> Result<Folder, Error> {
        let host = host_name(&format!("{host}:0")).map_err(file_error(&self.dir))?;
        self.folder(&[&enrolled_name(&host)], Role::Executor.into())
    }

    fn folder(&self, names: &[&str], roles: Roles) -> Result<Folder, Error> {
        let make = || -> Result<String, rcgen::Error> {
            let (key, issuer) = (new_key()?, Issuer::new(self.params()?, &self.key));
            Ok(key.serialize_pem() + &member(names, roles)?.signed_by(&key, &issuer)?.pem())
        };
        let identity = make().map_err(file_error(&self.dir.join(KEY_FILE)))?;
        Ok(Folder { authority: self.trusted()?, identity })
    }

    /// Hands over to a new authority, and has every machine's folder trust it beside the old ones.
    pub fn rotate(self) -> Result<Self, Error> {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let next = Self::generate(&self.dir, format!("{FIRST_NAME} {}", now.as_millis()))?;
        self.trust(&(self.trusted()? + &next.certificate()?))?;
        let key = format!("{}\n{}", next.name, next.key.serialize_pem());
        write(&self.dir.join(KEY_FILE), &key, 0o600)?;
        Ok(next)
    }

    /// Has every machine's folder trust this authority alone. Returns the folders whose
    /// certificates are no longer valid.
    pub fn revoke_predecessors(&self) -> Result<Vec<PathBuf>, Error> {
        self.trust(&self.certificate()?)?;
        let roots = read_roots(&self.dir.join(AUTHORITY_FILE))?;
        let is_revoked = |machine: &PathBuf| {
            !read_certificates(&machine.join(IDENTITY_FILE))
                .is_ok_and(|chain| verify(&chain[0], &[], &roots, UnixTime::now()).is_ok())
        };
        Ok(self.machines()?.into_iter().filter(is_revoked).collect())
    }

    fn generate(dir: &Path, name: String) -> Result<Self, Error> {
        let key = new_key().map_err(file_error(&dir.join(KEY_FILE)))?;
        Ok(Self { dir: dir.to_owned(), name, key })
    }

    fn params(&self) -> Result<CertificateParams, rcgen::Error> {
        let mut params = params(&self.name, Vec::new())?;
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        Ok(params)
    }

    fn certificate(&self) -> Result<String, Error> {
        let certificate = self.params().and_then(|params| params.self_signed(&self.key));
        Ok(certificate.map_err(file_error(&self.dir.join(AUTHORITY_FILE)))?.pem())
    }

    fn trusted(&self) -> Result<String, Error> {
        let file = self.dir.join(AUTHORITY_FILE);
        fs::read_to_string(&file).map_err(file_error(&file))
    }

    fn trust(&self, certificates: &str) -> Result<(), Error> {
        let mut dirs = self.machines()?.into_iter().chain([self.dir.clone()]);
        dirs.try_for_each(|dir| write(&dir.join(AUTHORITY_FILE), certificates, 0o644))
    }

    fn machines(&self) -> Result<Vec<PathBuf>, Error> {
        let entries = fs::read_dir(&self.dir).map_err(file_error(&self.dir))?.flatten();
        let mut machines: Vec<_> = entries.map(|entry| entry.path()).collect();
        machines.retain(|machine| machine.join(IDENTITY_FILE).exists());
        machines.sort();
        Ok(machines)
    }
}

/// P-256, which every TLS library here accepts. A handshake with P-384, which is rcgen's default and
/// what certificates had before 0.5.0, takes many times the CPU. The two can be mixed in one chain.
fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

fn member(hosts: &[&str], roles: Roles) -> Result<CertificateParams, rcgen::Error> {
    let named_roles = roles.iter().filter(|_| roles != Roles::ALL).map(Role::dns_name);
    let names = hosts.iter().map(ToString::to_string).chain(named_roles);
    let mut params = params(hosts.first().unwrap_or(&"nameless"), names.collect())?;
    params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    params.extended_key_usages = vec![ServerAuth];
    params.use_authority_key_identifier_extension = true;
    // These two attributes give access to the stores, which an anchor must not have.
    if roles != Role::Anchor.into() {
        params.extended_key_usages.push(ClientAuth);
        // BookKeeper finds its own kind of role in the organisational unit, under the number 0.
        params.distinguished_name.push(DnType::OrganizationalUnitName, format!("0:{MEMBER_ROLE}"));
    }
    Ok(params)
}

fn params(subject: &str, names: Vec<String>) -> Result<CertificateParams, rcgen::Error> {
    let mut params = CertificateParams::new(names)?;
    params.distinguished_name.push(DnType::CommonName, subject);
    let now = date_time_ymd(1970, 1, 1) + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    // Another machine's clock may be behind.
    (params.not_before, params.not_after) = (now - DAY, now + DAY * LIFETIME_DAYS);
    Ok(params)
}

/// Replaces `file` whole, so that a node that is starting never reads half a key.
fn write(file: &Path, text: &str, mode: u32) -> Result<(), Error> {
    let (dir, staged) = (file.with_file_name("."), file.with_added_extension("new"));
    let replace = || -> io::Result<()> {
        DirBuilder::new().recursive(true).mode(0o700).create(dir.components().as_path())?;
        let mut out =
            File::options().write(true).create(true).truncate(true).mode(mode).open(&staged)?;
        out.write_all(text.as_bytes())?;
        out.sync_all()?;
        fs::rename(&staged, file)?;
        File::open(&dir)?.sync_all()
    };
    replace().map_err(file_error(file))
}

#[cfg(test)]
mod tests {
    use rcgen::{PKCS_ECDSA_P256_SHA256, PKCS_ECDSA_P384_SHA384};

    use super::*;
    use crate::Credentials;

    fn is_on_p256(file: &Path) -> bool {
        let key = KeyPair::from_pem(&fs::read_to_string(file).unwrap()).unwrap();
        key.algorithm() == &PKCS_ECDSA_P256_SHA256
    }

    #[test]
    fn a_new_cluster_has_keys_on_p256() {
        let dir = tempfile::tempdir().unwrap();
        let machine = dir.path().join("a");
        Authority::open(dir.path()).unwrap().issue(&["a"], Roles::ALL, &machine).unwrap();
        assert!(is_on_p256(&dir.path().join(KEY_FILE)) && is_on_p256(&machine.join(IDENTITY_FILE)));
    }

    #[tokio::test]
    async fn a_new_machine_works_with_the_p384_keys_of_an_older_cluster() {
        let temporary = tempfile::tempdir().unwrap();
        let dir = temporary.path();
        let [key, own] = [(); 2].map(|()| KeyPair::generate_for(&PKCS_ECDSA_P384_SHA384).unwrap());
        let older = Authority { dir: dir.to_owned(), name: FIRST_NAME.to_owned(), key };
        write(&dir.join(KEY_FILE), &older.key.serialize_pem(), 0o600).unwrap();
        write(&dir.join(AUTHORITY_FILE), &older.certificate().unwrap(), 0o644).unwrap();
        let issuer = Issuer::new(older.params().unwrap(), &older.key);
        let signed = member(&["old"], Roles::ALL).unwrap().signed_by(&own, &issuer).unwrap();
        let identity = own.serialize_pem() + &signed.pem();
        Folder { authority: older.trusted().unwrap(), identity }.write(&dir.join("old")).unwrap();

        Authority::open(dir).unwrap().issue(&["new"], Roles::ALL, &dir.join("new")).unwrap();
        assert!(is_on_p256(&dir.join("new").join(IDENTITY_FILE)));
        for (from, to) in [("old", "new"), ("new", "old")] {
            let [client, server] = [from, to].map(|it| Credentials::load(&dir.join(it)).unwrap());
            let ((near, far), address) = (tokio::io::duplex(1 << 16), format!("{to}:1"));
            let dialled = client.connector().secure(&address, near);
            tokio::try_join!(dialled, server.for_members().secure(far)).unwrap();
        }
    }
}
