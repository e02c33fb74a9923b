//! Tells a store that is up, and says no, from one that is down.

/// What a store was asked to do.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Action {
    Put,
    Get,
    List,
    Delete,
}

/// Why a store that is up does not do as it is asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Refusal {
    NoBucket,
    Expired,
    BadCredentials,
    Clock,
    Throttled,
    Denied,
    FileDenied,
}

/// `object_store` passes S3's error codes on only as text. The first that is found counts.
const SIGNS: [(&str, Refusal); 14] = [
    ("NoSuchBucket", Refusal::NoBucket),
    ("ExpiredToken", Refusal::Expired),
    ("TokenRefreshRequired", Refusal::Expired),
    ("InvalidAccessKeyId", Refusal::BadCredentials),
    ("InvalidToken", Refusal::BadCredentials),
    ("SignatureDoesNotMatch", Refusal::BadCredentials),
    ("401 Unauthorized", Refusal::BadCredentials),
    ("RequestTimeTooSkewed", Refusal::Clock),
    ("SlowDown", Refusal::Throttled),
    ("429 Too Many Requests", Refusal::Throttled),
    ("AccessDenied", Refusal::Denied),
    ("403 Forbidden", Refusal::Denied),
    ("Permission denied", Refusal::FileDenied),
    ("Read-only file system", Refusal::FileDenied),
];

impl Refusal {
    /// The one that a backend's error amounts to, if any.
    pub fn of(error: &str) -> Option<Self> {
        SIGNS.iter().find(|(sign, _)| error.contains(sign)).map(|(_, refusal)| *refusal)
    }

    /// What is wrong, and what to do about it.
    pub fn explain(self, action: Action) -> String {
        let (verb, permission) = match action {
            Action::Put => ("write", "s3:PutObject"),
            Action::Get => ("read", "s3:GetObject"),
            Action::List => ("list", "s3:ListBucket"),
            Action::Delete => ("delete", "s3:DeleteObject"),
        };
        match self {
            Self::NoBucket => "the bucket does not exist: create it, or correct --store".into(),
            Self::Expired => {
                "the credentials have expired: restart the node with new ones in AWS_*".into()
            }
            Self::BadCredentials => {
                "the credentials are not accepted: restart the node with the right ones in AWS_*"
                    .into()
            }
            Self::Clock => "the node's clock is too far from the store's: set it".into(),
            Self::Throttled => {
                "requests are throttled: they are repeated, but if that lasts, raise the bucket's limit"
                    .into()
            }
            Self::Denied => format!("permission to {verb} is denied: allow {permission}"),
            Self::FileDenied => format!(
                "permission to {verb} is denied: check the directory's owner, and how it is mounted"
            ),
        }
    }
}
