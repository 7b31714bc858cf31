//! Who is calling, and what they may do.

use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use axum::extract::FromRequestParts;
use axum::http::Method;
use axum::http::header::AUTHORIZATION;
use axum::http::request::Parts;
use kupari_client::api::ErrorCode;
use kupari_protocol::api::{
    AccessError, AccessRequest, Credential, Operation, Permission, RequestError, Response, Token,
    TokenHash, TokenList, TokenName,
};

use super::disconnection::require_open_connection;
use super::error::ApiError;
use super::health::STATUS_TIMEOUT;
use super::receipts::is_version_9_active;
use super::revocation::register_caller;
use super::slots::assign_token;
use super::token::{REPLICATED_PREFIX, hash_token};
use super::token_cache::TokenCache;
use super::tokens::convert_permission;
use super::{Api, CALL_TIMEOUT, Scope, TokenRecord, TokenSettings};
use crate::clock::read_unix_time_ms;
use crate::handle::NodeHandle;

/// The longest time for which a token that is removed from the configuration file still works.
const RELOAD_INTERVAL: Duration = Duration::from_millis(500);
/// Every payment stores this much of the name of a configuration file's token.
const MAX_NAME_BYTES: usize = 64;

/// The accepted tokens: those of the configuration file, and the member's replicated ones.
pub(super) struct TokenSet {
    configured: Mutex<ConfiguredTokens>,
    pub replicated: Arc<TokenCache>,
}

struct ConfiguredTokens {
    records: Vec<TokenRecord>,
    source_file: Option<PathBuf>,
    checked_at: Instant,
}

impl TokenSet {
    pub(super) fn new(
        records: Vec<TokenRecord>,
        source_file: Option<PathBuf>,
        node: NodeHandle,
    ) -> Self {
        let configured = ConfiguredTokens { records, source_file, checked_at: Instant::now() };
        Self { configured: Mutex::new(configured), replicated: TokenCache::new(node) }
    }

    fn lock_configured(&self) -> MutexGuard<'_, ConfiguredTokens> {
        let mut tokens = self.configured.lock().unwrap_or_else(PoisonError::into_inner);
        if tokens.checked_at.elapsed() >= RELOAD_INTERVAL {
            tokens.checked_at = Instant::now();
            if let Err(error) = tokens.reload_records() {
                tracing::error!(
                    "cannot reload api.tokens; the previous ones stay valid: {error:#}"
                );
            }
        }
        tokens
    }

    /// Returns the hash of the configuration file's token `name`.
    pub(super) fn find_configured_hash(&self, name: &str) -> Option<TokenHash> {
        let tokens = self.lock_configured();
        Some(tokens.records.iter().find(|record| record.name == name)?.sha256)
    }

    /// Reads the configuration file now, and returns its tokens.
    pub(super) fn load_credentials(&self) -> anyhow::Result<Vec<Credential>> {
        let mut tokens = self.lock_configured();
        tokens.reload_records()?;
        Ok(tokens.records.iter().map(create_credential).collect())
    }

    /// Fails if this node's copy of the replicated tokens shows that `credential` is revoked.
    fn check_replicated(&self, credential: &Credential) -> Result<(), ApiError> {
        match credential.is_configured {
            true if self.replicated.is_revoked(&credential.hash) => {
                Err(RequestError::from(AccessError::InvalidToken).into())
            }
            true => Ok(()),
            false => self.find_caller(credential.hash, false).map(drop),
        }
    }

    fn find_caller(&self, hash: TokenHash, is_configured: bool) -> Result<Caller, ApiError> {
        let found = if is_configured {
            let tokens = self.lock_configured();
            let record = tokens.records.iter().find(|record| record.sha256 == hash);
            record.map(|record| (create_credential(record), Grant::Scope(record.scope)))
        } else {
            self.replicated.find_token(&hash).map(|token| {
                (Credential { name: token.name.clone(), hash, is_configured }, Grant::Token(token))
            })
        };
        let (credential, grant) = found.ok_or(RequestError::from(AccessError::InvalidToken))?;
        Ok(Caller { credential, grant, checked_signs: ExpirySigns::default() })
    }
}

/// Returns the name that payments record for a token with this `name` in a configuration file.
pub(super) fn shorten_name(name: &str) -> TokenName {
    let name = &name[..name.floor_char_boundary(MAX_NAME_BYTES)];
    if name.is_empty() { "unnamed" } else { name }.into()
}

fn create_credential(record: &TokenRecord) -> Credential {
    Credential { name: shorten_name(&record.name), hash: record.sha256, is_configured: true }
}

impl ConfiguredTokens {
    /// Always reads the file, because a copy or a deployment tool can keep its modification time.
    fn reload_records(&mut self) -> anyhow::Result<()> {
        if let Some(path) = &self.source_file {
            let settings = kupari_files::read_config::<TokenSettings>(path)?;
            if !settings.has_api_table() {
                // A file that is being rewritten in place has none either, and is invalid.
                crate::Config::load(path)?;
            }
            self.records = settings.into_records();
        }
        Ok(())
    }
}

fn reject_token(detail: &str) -> ApiError {
    ApiError::new(ErrorCode::Unauthenticated, "Authorization", detail)
}

/// A client with a valid token.
#[derive(Clone)]
pub(super) struct Caller {
    pub credential: Credential,
    pub grant: Grant,
    /// The signs when the request began, which did not stop it.
    checked_signs: ExpirySigns,
}

/// Why a token may have expired. Only the leader decides that, because this node's clock may be wrong.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct ExpirySigns {
    is_marked_by_leader: bool,
    is_past_by_system_clock: bool,
}

/// The source of a caller's permissions.
#[derive(Clone)]
pub(super) enum Grant {
    Scope(Scope),
    Token(Arc<Token>),
}

/// When a request may rely on a copy of the replicated tokens whose lease has expired.
#[derive(Clone, Copy, PartialEq, Eq)]
enum CacheUse {
    /// The leader or the handler checks the token again.
    IfKnown,
    /// The answer is available without a leader, and reveals no payment.
    WithoutLeader,
    Never,
}

impl Caller {
    async fn authenticate(api: &Api, token: &str, cache_use: CacheUse) -> Result<Self, ApiError> {
        let (hash, cache) = (hash_token(token), &api.tokens.replicated);
        let is_configured = !token.starts_with(REPLICATED_PREFIX);
        if !is_configured && cache.find_token(&hash).is_none() {
            cache.refresh_since(Instant::now(), CALL_TIMEOUT).await?;
            if cache.is_revoked(&TokenList::INCOMPLETE_MARKER) && cache.find_token(&hash).is_none()
            {
                return Err(RequestError::create_awaited_copies().into());
            }
        }
        let mut caller = api.tokens.find_caller(hash, is_configured)?;
        match cache_use {
            CacheUse::IfKnown => api.tokens.check_replicated(&caller.credential)?,
            CacheUse::WithoutLeader => caller.check_revocation(api).await?,
            CacheUse::Never => caller.renew_authentication(api).await?,
        }
        caller.checked_signs = caller.find_expiry_signs(&api.tokens);
        register_caller(caller.clone());
        assign_token(hash)?;
        api.request_quota.charge_units(hash, 1)?;
        Ok(caller)
    }

    /// Fails if the token has expired, or its revocation was answered before this call. A handler that
    /// passes no token to the leader repeats this after its body, which the client can delay.
    pub(super) async fn renew_authentication(&self, api: &Api) -> Result<(), ApiError> {
        api.tokens.replicated.renew_lease(&self.credential, CALL_TIMEOUT).await?;
        self.check_configuration(&api.tokens)?;
        api.tokens.check_replicated(&self.credential)?;
        Ok(self.check_expiry(api).await?)
    }

    /// Fails if the token is revoked or has expired. Unless a leader decides that in time, it relies on
    /// the latest copy and the system clock.
    pub(super) async fn check_revocation(&self, api: &Api) -> Result<(), ApiError> {
        let check_token = async {
            api.tokens.replicated.renew_lease(&self.credential, STATUS_TIMEOUT).await?;
            self.check_expiry(api).await
        };
        let result = tokio::time::timeout(STATUS_TIMEOUT, check_token).await;
        self.check_configuration(&api.tokens)?;
        api.tokens.check_replicated(&self.credential)?;
        match result.unwrap_or_else(|_| Err(RequestError::create_leader_timeout())) {
            Err(error @ RequestError::Access(_)) => Err(error.into()),
            Err(error) if self.find_expiry_signs(&api.tokens).is_past_by_system_clock => {
                Err(error.into())
            }
            _ => Ok(()),
        }
    }

    fn find_expiry_signs(&self, tokens: &TokenSet) -> ExpirySigns {
        match &self.grant {
            Grant::Token(token) if token.policy.expires_at_ms.is_some() => ExpirySigns {
                is_marked_by_leader: tokens.replicated.is_revoked(&token.hash),
                is_past_by_system_clock: token.policy.is_expired(read_unix_time_ms()),
            },
            _ => ExpirySigns::default(),
        }
    }

    /// Asks the leader if the token may have expired.
    async fn check_expiry(&self, api: &Api) -> Result<(), RequestError> {
        let signs = self.find_expiry_signs(&api.tokens);
        if signs != ExpirySigns::default() {
            api.tokens.replicated.present_token(self.credential.clone()).await?;
        }
        if signs.is_marked_by_leader {
            // The mark was outdated, and would hide the one that ends this request.
            api.tokens.replicated.refresh_since(Instant::now(), CALL_TIMEOUT).await?;
            if self.find_expiry_signs(&api.tokens).is_marked_by_leader {
                return Err(RequestError::create_uncertain_expiry());
            }
        }
        Ok(())
    }

    /// Authenticates a token from a URL. Proxies log URLs, so it must not be able to pay.
    pub(super) async fn from_query_token(api: &Api, token: &str) -> Result<Self, ApiError> {
        let caller = Self::authenticate(api, token, CacheUse::Never).await?;
        if caller.list_permissions() == [Permission::Read] {
            return Ok(caller);
        }
        let detail =
            format!("access_token must have the read scope, but has {}", caller.describe_grant());
        Err(ApiError::new(ErrorCode::InvalidParameter, "access_token", detail))
    }

    pub(super) fn list_permissions(&self) -> Vec<Permission> {
        match &self.grant {
            Grant::Scope(scope) => scope.list_permissions().to_vec(),
            Grant::Token(token) => token.policy.permissions.iter().copied().collect(),
        }
    }

    fn describe_grant(&self) -> String {
        match self.grant {
            Grant::Scope(scope) => scope.to_string(),
            Grant::Token(_) => {
                let permissions = self.list_permissions().into_iter().map(convert_permission);
                Vec::from_iter(permissions.map(|permission| permission.to_string())).join(", ")
            }
        }
    }

    pub(super) fn has_permission(&self, required: Permission) -> bool {
        [required, Permission::Admin].iter().any(|permission| match &self.grant {
            Grant::Scope(scope) => scope.list_permissions().contains(permission),
            Grant::Token(token) => token.policy.permissions.contains(permission),
        })
    }

    pub(super) fn require_permission(&self, required: Permission) -> Result<(), ApiError> {
        self.require_any_permission(&[required])
    }

    /// The error names the first of `accepted`.
    pub(super) fn require_any_permission(&self, accepted: &[Permission]) -> Result<(), ApiError> {
        if accepted.iter().any(|&permission| self.has_permission(permission)) {
            return Ok(());
        }
        let required = match (&self.grant, accepted[0]) {
            (Grant::Scope(_), Permission::Approve | Permission::Withdraw) => {
                "admin scope".to_owned()
            }
            (Grant::Scope(_), permission) => format!("{} scope", convert_permission(permission)),
            (Grant::Token(_), permission) => {
                format!("{} permission", convert_permission(permission))
            }
        };
        let detail =
            format!("this requires the {required}; the token has {}", self.describe_grant());
        Err(ApiError::new(ErrorCode::InsufficientScope, "Authorization", detail))
    }

    /// Counts the rows of a bulk request toward the token's rate limit.
    pub(super) fn charge_rows(&self, api: &Api, row_count: usize) -> Result<(), ApiError> {
        api.row_quota.charge_units(self.credential.hash, row_count as u64)
    }

    /// Has the leader execute `operation` in the caller's name.
    pub(super) async fn execute(
        &self,
        api: &Api,
        operation: Operation,
    ) -> Result<Response, RequestError> {
        call_with_token(api, AccessRequest::Execute(self.credential.clone(), operation)).await
    }

    /// Like [`Self::execute`], for an `operation` that would undo a revocation. If the client has given
    /// up the call and has revoked a token since, it has no effect.
    ///
    /// The connection is open after the version was read, so such a revocation changes that version.
    /// Before format version 9, only the connection is checked.
    pub(super) async fn execute_unless_abandoned(
        &self,
        api: &Api,
        operation: Operation,
    ) -> Result<Response, RequestError> {
        while is_version_9_active(api) {
            let response = api.call(AccessRequest::GetRevocationVersion.into()).await?;
            let Response::RevocationVersion(version) = response else { break };
            require_open_connection()?;
            let (credential, operation) = (self.credential.clone(), operation.clone());
            let request = AccessRequest::ExecuteUnlessRevoked(credential, operation, version);
            match call_with_token(api, request).await {
                Err(RequestError::RevocationIntervened) => {}
                result => return result,
            }
        }
        require_open_connection()?;
        self.execute(api, operation).await
    }

    /// Fails if the token has been revoked, has lost scope or may have expired since the request began.
    pub(super) fn reauthenticate(&self, tokens: &TokenSet) -> Result<(), ApiError> {
        tokens.replicated.refresh_in_background();
        self.check_configuration(tokens)?;
        tokens.check_replicated(&self.credential)?;
        let (signs, checked) = (self.find_expiry_signs(tokens), self.checked_signs);
        if signs.is_marked_by_leader && !checked.is_marked_by_leader
            || signs.is_past_by_system_clock && !checked.is_past_by_system_clock
        {
            return Err(RequestError::create_uncertain_expiry().into());
        }
        Ok(())
    }

    /// Fails if the configuration file has lost the token, or lowered its scope, since the request began.
    pub(super) fn check_configuration(&self, tokens: &TokenSet) -> Result<(), ApiError> {
        let Grant::Scope(scope) = self.grant else { return Ok(()) };
        let current = tokens.find_caller(self.credential.hash, true)?;
        scope.list_permissions().iter().try_for_each(|&it| current.require_permission(it))
    }
}

async fn call_with_token(api: &Api, request: AccessRequest) -> Result<Response, RequestError> {
    let result = api.call(request.into()).await;
    if result == Err(AccessError::InvalidToken.into()) {
        api.tokens.replicated.refresh_in_background();
    }
    result
}

/// Returns whether the request reads more than its caller needs to submit and follow its own payments.
fn needs_read_permission(method: &Method, path: &str) -> bool {
    let is_open = matches!(path, "/v1/status" | "/v1/members" | "/v1/accounts" | "/v1/token")
        || path.starts_with("/v1/payments/");
    is_read(method, path) && !is_open
}

/// Returns whether the request changes nothing.
pub(super) fn is_read(method: &Method, path: &str) -> bool {
    method.is_safe() || path.starts_with("/v1/payment-checks")
}

impl FromRequestParts<Arc<Api>> for Caller {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, api: &Arc<Api>) -> Result<Self, ApiError> {
        let value = parts.headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok());
        let credentials = value.and_then(|value| value.split_once(' '));
        let Some((_, token)) =
            credentials.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("Bearer"))
        else {
            return Err(reject_token("the header `Authorization: Bearer TOKEN` is required"));
        };
        let cache_use = match (&parts.method, parts.uri.path()) {
            (&Method::POST, "/v1/payments" | "/v1/payments/bulk" | "/v1/settlements")
            | (_, "/v1/status") => CacheUse::IfKnown,
            // These must take effect while the expiry is uncertain, which only the leader allows.
            (&Method::POST, path)
                if path.starts_with("/v1/payments/") && path.ends_with("/cancel") =>
            {
                CacheUse::IfKnown
            }
            (&Method::DELETE, path) if path.starts_with("/v1/tokens/") => CacheUse::IfKnown,
            (_, "/v1/members" | "/v1/accounts" | "/v1/token") => CacheUse::WithoutLeader,
            _ => CacheUse::Never,
        };
        let caller = Self::authenticate(api, token.trim_start(), cache_use).await?;
        if needs_read_permission(&parts.method, parts.uri.path()) {
            caller.require_permission(Permission::Read)?;
        }
        Ok(caller)
    }
}
