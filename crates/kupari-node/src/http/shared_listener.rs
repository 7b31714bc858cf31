//! Serves the APIs of a light host's nodes on one listener. The first segment of a path names the node.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::Context;
use axum::Router;
use axum::extract::{Request, State};
use axum::http::Uri;
use axum::response::{IntoResponse, Response};
use hyper::service::Service;
use hyper_util::service::TowerToHyperService;
use kupari_client::api::ErrorCode;

use super::error::ApiError;
use super::{
    Api, ApiConfig, Environment, bind_configured_address, bind_router, create_router, server,
};
use crate::handle::NodeHandle;

type Routers = HashMap<String, TowerToHyperService<Router>>;

/// Serves `nodes`, each under its name, on the listener that `config` describes. The first node's metrics count
/// every response.
pub(crate) async fn serve_nodes(
    config: ApiConfig,
    nodes: Vec<(String, ApiConfig, NodeHandle, Environment)>,
) -> anyhow::Result<()> {
    let listener = bind_configured_address("api.listen_address", config.listen_address)?;
    let (mut routers, mut first_api) = (Routers::new(), None);
    for (name, node_config, node, environment) in nodes {
        let api = Arc::new(Api::new(&node_config, node, environment));
        let router = bind_router(create_router(api.clone()), &api);
        routers.insert(name, TowerToHyperService::new(router));
        first_api.get_or_insert(api);
    }
    let router = Router::new().fallback(route_request).with_state(Arc::new(routers));
    let (tls_acceptor, max_connections) = (config.load_tls_acceptor()?, config.max_connections);
    let api = first_api.context("nodes must not be empty")?;
    server::accept_connections(listener, tls_acceptor, max_connections.get().into(), router, api)
        .await;
    Ok(())
}

/// Returns the first segment of the path of `uri`, and the rest with its query.
fn split_node_name(uri: &Uri) -> Option<(&str, Uri)> {
    let target = uri.path_and_query()?.as_str().strip_prefix('/')?;
    let (name, rest) = target.split_at(target.find('/')?);
    Some((name, rest.parse().ok()?))
}

async fn route_request(State(routers): State<Arc<Routers>>, mut request: Request) -> Response {
    let route =
        split_node_name(request.uri()).and_then(|(name, uri)| Some((routers.get(name)?, uri)));
    let Some((router, uri)) = route else {
        let detail = "the path does not start with the name of an account of this light host";
        return ApiError::new(ErrorCode::NotFound, "path", detail).into_response();
    };
    *request.uri_mut() = uri;
    router.call(request).await.into_response()
}
