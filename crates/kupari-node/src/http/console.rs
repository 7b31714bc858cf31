//! The web console's files. They are static and public: the page gets all its data from the API.

use axum::Router;
use axum::http::HeaderName;
use axum::http::header::{
    CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, REFERRER_POLICY, X_CONTENT_TYPE_OPTIONS,
};
use axum::response::Redirect;
use axum::routing::get;

/// Only the node's own files run, no string can become markup, and no other site can frame the page.
const SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
    img-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none'; \
    frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'";

const HEADERS: [(HeaderName, &str); 4] = [
    (CONTENT_SECURITY_POLICY, SECURITY_POLICY),
    (X_CONTENT_TYPE_OPTIONS, "nosniff"),
    (REFERRER_POLICY, "no-referrer"),
    // An upgrade must not leave a browser with modules of two versions.
    (CACHE_CONTROL, "no-cache"),
];

macro_rules! include_source {
    ($name:literal) => {
        include_str!(concat!("../../../../console/src/", $name))
    };
}

macro_rules! include_modules {
    ($($name:literal),*) => { [$(($name, "text/javascript", include_source!($name))),*] };
}

/// A path below `/console/`, its content type and its contents.
type Asset = (&'static str, &'static str, &'static str);

const DOCUMENTS: [Asset; 3] = [
    ("", "text/html; charset=utf-8", include_source!("index.html")),
    ("console.css", "text/css", include_source!("console.css")),
    ("icon.svg", "image/svg+xml", include_source!("icon.svg")),
];

const MODULES: &[Asset] = &include_modules![
    "activity.js",
    "amount.js",
    "api.js",
    "approvals.js",
    "details.js",
    "dom.js",
    "download.js",
    "duplicates.js",
    "finality-chart.js",
    "live.js",
    "main.js",
    "members.js",
    "notices.js",
    "overview.js",
    "paged-list.js",
    "pay-form.js",
    "pay.js",
    "payment-updates.js",
    "payments.js",
    "review.js",
    "search.js",
    "statement-entries.js",
    "statements.js",
    "time.js",
    "unanswered.js"
];

pub(super) fn create_router<S: Clone + Send + Sync + 'static>() -> Router<S> {
    // Relative, so that it also works below a proxy's path prefix.
    let redirect = get(async || Redirect::temporary("console/"));
    let mut router = Router::new().route("/", redirect.clone()).route("/console", redirect);
    for &(path, content_type, contents) in DOCUMENTS.iter().chain(MODULES) {
        let respond = move || async move { (HEADERS, [(CONTENT_TYPE, content_type)], contents) };
        router = router.route(&format!("/console/{path}"), get(respond));
    }
    router
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_imported_module_is_served() {
        let imports = MODULES.iter().flat_map(|(_, _, source)| source.split(" from \"./").skip(1));
        let names: Vec<_> = imports.filter_map(|rest| rest.split('"').next()).collect();
        assert!(names.len() > MODULES.len());
        // `types.js` stands for the declarations in `types.d.ts`, and is imported only in comments.
        for name in names.into_iter().filter(|&name| name != "types.js") {
            assert!(MODULES.iter().any(|module| module.0 == name), "{name} is not in MODULES");
        }
    }
}
