//! What becomes of a payment id in a URL path, if a proxy decodes and normalizes that path.
//!
//! Such a proxy merges slashes and resolves dot segments. An id with a slash inside then matches no
//! route, but `/a`, `a/` and `b/../a` all arrive as `a`. So a new id may have none of these forms.
//! Earlier versions accepted outer slashes, so a cancellation of an unused `a` reports such a payment.

/// The most slashes at either end of an id of data version 7.
const MAX_OUTER_SLASH_COUNT: usize = 3;

/// Returns whether a new payment may have `id`. Earlier versions accepted others too.
pub fn is_path_safe(id: &str) -> bool {
    !id.starts_with('/')
        && !id.ends_with('/')
        && !id.split('/').any(|segment| matches!(segment, "." | ".."))
        // nginx rejects a path with `%00`.
        && !id.contains('\0')
}

/// Returns the other id as which `id` arrives, if there is one.
fn find_path_segment(id: &str) -> Option<&str> {
    Some(id.trim_matches('/')).filter(|segment| segment.len() < id.len() && !segment.contains('/'))
}

/// Iterates over the other valid ids that arrive as `segment`.
pub(crate) fn iter_path_aliases(segment: &str) -> impl Iterator<Item = String> {
    let iter_slashes = || (0..=MAX_OUTER_SLASH_COUNT).map(|count| "/".repeat(count));
    iter_slashes()
        .flat_map(move |prefix| {
            iter_slashes().map(move |suffix| format!("{prefix}{segment}{suffix}"))
        })
        .filter(move |id| find_path_segment(id) == Some(segment))
}
