//! Who may read the ledger: the members, the issuer and the ledger's operator, over TLS.
//! A light account or a former member reads only its own state and other accounts' names.
//!
//! A devnet's ledger applies the same rules to every node and command of this release. It stays open to other clients,
//! as release 0.8.0 has documented, and as its programs need.

use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::extract::{Request, State};
use axum::http::header::AUTHORIZATION;
use axum::middleware::Next;
use axum::response::Response;
use kupari_types::ledger::Credential;
use kupari_types::ledger::api::STRICT_ACCESS_HEADER;
use kupari_types::{AccountId, Digest, Domain, LatestMembership};
use tokio::time::Instant;

use super::capacity::Allocation;
use super::problem::ApiError;
use crate::producer::Shared;

/// A challenge is issued for one period, and accepted for one more.
const CHALLENGE_PERIOD: Duration = Duration::from_secs(900);

/// Whether others can read a connection. Each request has one as an extension.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Channel {
    /// It has TLS, or comes from the loopback address.
    Confidential,
    RemotePlaintext,
}

/// The member that sent an authorized request, if one did. It is an extension of the request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Reader(pub Option<AccountId>);

/// The light account or former member that sent an authorized request, if one did. It is an extension of the request.
#[derive(Clone, Copy)]
pub(super) struct RestrictedReader(pub Option<AccountId>);

impl RestrictedReader {
    /// Fails if such a reader asks for the state of another `account`.
    pub(super) fn check_account(self, account: AccountId) -> Result<(), ApiError> {
        self.0.is_none_or(|own| own == account).then_some(()).ok_or(ApiError::RestrictedReader)
    }
}

pub(crate) struct AccessControl {
    pub(super) membership: LatestMembership,
    allows_plaintext: bool,
    /// Makes challenges unpredictable, so that no credential can be signed ahead of time.
    secret: [u8; 32],
    start: Instant,
}

impl AccessControl {
    pub(crate) fn new(membership: LatestMembership, allows_plaintext: bool) -> Self {
        Self { membership, allows_plaintext, secret: rand::random(), start: Instant::now() }
    }

    /// Returns the member of `reader`, or asks for a member's credential.
    pub(super) fn require_member(&self, Reader(member): Reader) -> Result<AccountId, ApiError> {
        member.ok_or_else(|| self.create_challenge())
    }

    fn authorize_request(&self, request: &Request) -> Result<Reader, ApiError> {
        let header = request.headers().get(AUTHORIZATION);
        let credential = header.and_then(|header| Credential::parse(header.to_str().ok()?));
        let reader = credential.and_then(|credential| self.find_reader(&credential));
        let is_confidential = request.extensions().get() == Some(&Channel::Confidential);
        let is_strict = request.headers().contains_key(STRICT_ACCESS_HEADER);
        if !is_strict && self.membership.get().config.genesis().is_devnet() {
            Ok(reader.unwrap_or(Reader(None)))
        } else if is_confidential || self.allows_plaintext {
            reader.ok_or_else(|| self.create_challenge())
        } else {
            Err(ApiError::TlsRequired)
        }
    }

    /// Looks the key up at each request, so a credential ends when its key is replaced.
    fn find_reader(&self, credential: &Credential) -> Option<Reader> {
        let membership = self.membership.get();
        let (genesis, key) = (membership.config.genesis(), credential.key);
        let registry = &membership.registry;
        let mut firms = registry.iter_firms().map(|(member, _)| member);
        let member = firms.find(|&member| registry.find_signing_key(member) == Some(&key));
        let member = member.or_else(|| registry.light().find_by_key(&key));
        let is_known =
            member.is_some() || [genesis.ledger_key, genesis.get_issuer_key()].contains(&key);
        let is_recent =
            [0, 1].map(|age| self.compute_challenge(age)).contains(&credential.challenge);
        (is_known && is_recent && credential.verify(&membership)).then_some(Reader(member))
    }

    fn create_challenge(&self) -> ApiError {
        let network_id = *self.membership.get().config.network_id();
        ApiError::Unauthorized { network_id, challenge: self.compute_challenge(0) }
    }

    /// Returns the challenge of `age` periods ago.
    fn compute_challenge(&self, age: u64) -> Digest {
        let period = self.start.elapsed().as_secs() / CHALLENGE_PERIOD.as_secs();
        Digest::compute(Domain::LedgerChallenge, &(self.secret, period.saturating_sub(age)))
    }
}

/// The middleware of every route that reveals more than the height and the roster.
pub(super) async fn require_reader(
    State(access): State<Arc<AccessControl>>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    Ok(run_request(access.authorize_request(&request)?, request, next).await)
}

/// The middleware of the routes that anyone may call.
pub(super) async fn identify_sender(
    State(access): State<Arc<AccessControl>>,
    request: Request,
    next: Next,
) -> Response {
    run_request(access.authorize_request(&request).unwrap_or(Reader(None)), request, next).await
}

/// The middleware after [`require_reader`]. It makes a former member a [`RestrictedReader`].
pub(super) async fn restrict_former_member(
    State(shared): State<Arc<Shared>>,
    Extension(Reader(member)): Extension<Reader>,
    mut request: Request,
    next: Next,
) -> Response {
    if member.is_some_and(|member| shared.former_members.find_access(member).is_some()) {
        request.extensions_mut().insert(RestrictedReader(member));
    }
    next.run(request).await
}

/// The middleware of the routes that reveal other accounts' funds.
pub(super) async fn refuse_restricted_reader(
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    match request.extensions().get() {
        Some(RestrictedReader(Some(_))) => Err(ApiError::RestrictedReader),
        _ => Ok(next.run(request).await),
    }
}

/// Reserves the connection of a member, and passes the sender to the handler. A light account reserves nothing.
async fn run_request(Reader(sender): Reader, mut request: Request, next: Next) -> Response {
    let reader = Reader(sender.filter(|sender| !sender.is_light()));
    request.extensions_mut().insert(RestrictedReader(sender.filter(|sender| sender.is_light())));
    if let Some((member, slot)) = reader.0.zip(request.extensions().get::<Arc<Allocation>>()) {
        slot.reserve_units(member, 1);
    }
    request.extensions_mut().insert(reader);
    next.run(request).await
}

#[cfg(test)]
mod tests {
    use kupari_types::crypto::SecretKeys;
    use kupari_types::testing::TestNetwork;

    use super::*;

    fn create_request(channel: Channel, credential: Credential) -> Request {
        let builder = Request::builder().header(AUTHORIZATION, credential.to_string());
        builder.extension(channel).body(Default::default()).unwrap()
    }

    #[test]
    fn read_needs_a_recent_credential_of_a_known_key_on_a_confidential_channel() {
        let network = TestNetwork::new(4, 100);
        let mut access =
            AccessControl::new(LatestMembership::new(network.membership.clone()), false);
        let challenge = Credential::format_challenge(&access.compute_challenge(0));
        let sign = |membership: &kupari_types::Membership, keys: &SecretKeys| {
            Credential::sign_challenge(membership, keys, &challenge).unwrap()
        };
        let credential = sign(&network.membership, &network.keys[2]);
        let request = create_request(Channel::Confidential, credential);
        assert_eq!(access.authorize_request(&request).unwrap(), Reader(Some(AccountId(2))));

        let outsider = sign(&network.membership, &SecretKeys::from_seed(&[7; 32]));
        let mut forged = outsider;
        forged.key = credential.key;
        let foreign = sign(&TestNetwork::new(4, 101).membership, &network.keys[2]);
        for credential in [outsider, forged, foreign] {
            let result =
                access.authorize_request(&create_request(Channel::Confidential, credential));
            assert!(matches!(result, Err(ApiError::Unauthorized { .. })));
        }

        let plaintext_request = create_request(Channel::RemotePlaintext, credential);
        assert!(matches!(access.authorize_request(&plaintext_request), Err(ApiError::TlsRequired)));
        access.allows_plaintext = true;
        assert!(access.authorize_request(&plaintext_request).is_ok());

        for is_accepted in [true, false] {
            access.start -= CHALLENGE_PERIOD;
            assert_eq!(access.authorize_request(&request).is_ok(), is_accepted);
        }
    }
}
