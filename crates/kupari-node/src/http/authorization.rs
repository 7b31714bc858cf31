//! Who is calling, and what they may do.

use std::path::PathBuf;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use axum::extract::FromRequestParts;
use axum::http::header::AUTHORIZATION;
use axum::http::request::Parts;
use kupari_client::api::ErrorCode;

use super::error::ApiError;
use super::revocation::register_caller;
use super::slots::assign_token;
use super::token::hash_token;
use super::{Api, Scope, TokenRecord, TokenSettings};

/// The longest time for which a revoked token still works.
const RELOAD_INTERVAL: Duration = Duration::from_millis(500);

/// The accepted tokens, which follow changes to the configuration file.
pub(super) struct TokenSet(Mutex<TokenCache>);

struct TokenCache {
    records: Vec<TokenRecord>,
    source_file: Option<PathBuf>,
    checked_at: Instant,
}

impl TokenSet {
    pub(super) fn new(records: Vec<TokenRecord>, source_file: Option<PathBuf>) -> Self {
        let checked_at = Instant::now();
        Self(Mutex::new(TokenCache { records, source_file, checked_at }))
    }

    fn authenticate(&self, token_hash: [u8; 32]) -> Result<Caller, ApiError> {
        let mut cache = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if cache.checked_at.elapsed() >= RELOAD_INTERVAL {
            cache.checked_at = Instant::now();
            if let Err(error) = cache.reload_records() {
                tracing::error!(
                    "cannot reload api.tokens; the previous ones stay valid: {error:#}"
                );
            }
        }
        let record = cache.records.iter().find(|record| record.sha256 == token_hash);
        let record = record.ok_or_else(|| reject_token("the token is unknown or revoked"))?;
        Ok(Caller { token_hash, scope: record.scope })
    }
}

impl TokenCache {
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

/// A client with a valid token, and so with at least [`Scope::Read`].
#[derive(Clone, Copy)]
pub(super) struct Caller {
    token_hash: [u8; 32],
    pub scope: Scope,
}

impl Caller {
    fn authenticate(api: &Api, token: &str) -> Result<Self, ApiError> {
        let caller = api.tokens.authenticate(hash_token(token))?;
        register_caller(caller);
        assign_token(caller.token_hash)?;
        api.request_quota.charge_units(caller.token_hash, 1)?;
        Ok(caller)
    }

    /// Authenticates a token from a URL. Proxies log URLs, so it must not be able to pay.
    pub(super) fn from_query_token(api: &Api, token: &str) -> Result<Self, ApiError> {
        let caller = Self::authenticate(api, token)?;
        if caller.scope == Scope::Read {
            return Ok(caller);
        }
        let detail = format!("access_token must have the read scope, but has {}", caller.scope);
        Err(ApiError::new(ErrorCode::InvalidParameter, "access_token", detail))
    }

    pub(super) fn require_scope(&self, required: Scope) -> Result<(), ApiError> {
        if self.scope >= required {
            return Ok(());
        }
        let detail = format!("this requires the {required} scope; the token has {}", self.scope);
        Err(ApiError::new(ErrorCode::InsufficientScope, "Authorization", detail))
    }

    /// Counts the rows of a bulk request toward the token's rate limit.
    pub(super) fn charge_rows(&self, api: &Api, row_count: usize) -> Result<(), ApiError> {
        api.row_quota.charge_units(self.token_hash, row_count as u64)
    }

    /// Fails if the token has been revoked, or has lost scope, since the request began.
    pub(super) fn reauthenticate(&self, tokens: &TokenSet) -> Result<(), ApiError> {
        tokens.authenticate(self.token_hash)?.require_scope(self.scope)
    }
}

impl FromRequestParts<Arc<Api>> for Caller {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, api: &Arc<Api>) -> Result<Self, ApiError> {
        let value = parts.headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok());
        match value.and_then(|value| value.split_once(' ')) {
            Some((scheme, token)) if scheme.eq_ignore_ascii_case("Bearer") => {
                Self::authenticate(api, token.trim_start())
            }
            _ => Err(reject_token("the header `Authorization: Bearer TOKEN` is required")),
        }
    }
}
