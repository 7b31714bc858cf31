//! Health checks, the OpenAPI document and TLS.

use std::fs;

use kupari_client::api::ErrorCode;
use kupari_client::{NodeClient, TrustRoots, create_http_client};
use kupari_node::http::{ApiConfig, TlsConfig};
use serde_json::Value;

use crate::fixture::Server;

#[tokio::test]
async fn status_and_liveness_answer_while_the_core_does_not() {
    let server = Server::start().await;
    server.backend.status.send_modify(|status| status.fault = Some("the disk is full".into()));
    assert_eq!(server.create_request("/livez").send().await.unwrap().status(), 200);
    let client = server.create_client();
    let (status, readiness, metrics) = tokio::join!(
        client.get_status(),
        client.check_ready(),
        server.create_request("/metrics").send()
    );
    let status = status.unwrap();
    assert_eq!((status.ready, status.member_status), (false, None));
    assert_eq!(status.waiting_on.as_deref(), Some("the disk is full"));
    let error = readiness.unwrap_err();
    assert_eq!(error.code(), Some(ErrorCode::NotReady));
    assert!(error.to_string().contains("the disk is full"), "{error}");
    assert!(metrics.unwrap().text().await.unwrap().contains("\nkupari_ready 0\n"));
}

#[tokio::test]
async fn every_documented_operation_is_routed_and_guarded_as_documented() {
    let server = Server::start().await;
    let text = server.create_request("/openapi.json").send().await.unwrap().text().await.unwrap();
    let document: Value = serde_json::from_str(&text).unwrap();
    for suffix in text.split("\"#/components/schemas/").skip(1) {
        let name = suffix.split('"').next().unwrap();
        assert!(document["components"]["schemas"][name].is_object(), "{name} is not defined");
    }
    drop(server.backend);
    let http = create_http_client(&TrustRoots::None).unwrap();
    for (path, operations) in document["paths"].as_object().unwrap() {
        for (method, operation) in operations.as_object().unwrap() {
            let url = format!("http://{}{path}", server.address);
            let request = http.request(method.to_uppercase().parse().unwrap(), url);
            let status = request.send().await.unwrap().status();
            assert!(status != 404 && status != 405, "{method} {path}: {status}");
            assert_eq!(status == 401, path.starts_with("/v1/"), "{method} {path}: {status}");
            assert_eq!(status == 401, operation["security"].is_null(), "{method} {path}");
        }
    }
}

#[tokio::test]
async fn tls_server_answers_only_clients_that_trust_its_certificate() {
    let directory = tempfile::tempdir().unwrap();
    let certified = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let tls = TlsConfig {
        certificate_file: directory.path().join("api.crt"),
        key_file: directory.path().join("api.key"),
    };
    fs::write(&tls.certificate_file, certified.cert.pem()).unwrap();
    fs::write(&tls.key_file, certified.signing_key.serialize_pem()).unwrap();
    let server = Server::start_with(ApiConfig { tls: Some(tls), ..ApiConfig::default() }).await;
    let create_client = |roots| {
        let (http, url) =
            (create_http_client(&roots).unwrap(), format!("https://{}", server.address));
        NodeClient::with_http_client(http, &url, &server.token).unwrap()
    };
    let trusting_client = create_client(TrustRoots::Pem(certified.cert.pem().into()));
    assert_eq!(trusting_client.list_members().await.unwrap().len(), 4);
    assert!(create_client(TrustRoots::None).list_members().await.is_err());
    assert!(server.create_client().list_members().await.is_err());
}

#[tokio::test]
async fn renewed_certificate_is_served_without_a_restart_once_its_key_matches() {
    let directory = tempfile::tempdir().unwrap();
    let [old, renewed] =
        [(); 2].map(|()| rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap());
    let tls = TlsConfig {
        certificate_file: directory.path().join("api.crt"),
        key_file: directory.path().join("api.key"),
    };
    fs::write(&tls.certificate_file, old.cert.pem()).unwrap();
    fs::write(&tls.key_file, old.signing_key.serialize_pem()).unwrap();
    let server =
        Server::start_with(ApiConfig { tls: Some(tls.clone()), ..ApiConfig::default() }).await;
    let is_trusted = async |certificate: &rcgen::Certificate| {
        let http = create_http_client(&TrustRoots::Pem(certificate.pem().into())).unwrap();
        http.get(format!("https://{}/livez", server.address)).send().await.is_ok()
    };
    assert!(is_trusted(&old.cert).await);

    fs::write(&tls.certificate_file, renewed.cert.pem()).unwrap();
    // At least the reload interval must pass, so that the next handshake reads the mismatched files.
    tokio::time::sleep(std::time::Duration::from_millis(600)).await;
    assert!(is_trusted(&old.cert).await);

    fs::write(&tls.key_file, renewed.signing_key.serialize_pem()).unwrap();
    let wait_for_renewal = async {
        while !is_trusted(&renewed.cert).await {
            tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(std::time::Duration::from_secs(60), wait_for_renewal).await.unwrap();
    assert!(!is_trusted(&old.cert).await);
}

#[tokio::test]
async fn api_without_tls_refuses_a_non_loopback_address_unless_allowed() {
    // The fixture's listener is on loopback whatever the configuration says.
    let config = ApiConfig { listen_address: ([0, 0, 0, 0], 7001).into(), ..ApiConfig::default() };
    let server = Server::start_with(config.clone()).await;
    assert!(server.create_request("/livez").send().await.is_err());
    let error = server.task.await.unwrap().unwrap_err();
    assert!(error.to_string().contains("set api.tls"), "{error}");

    let server = Server::start_with(ApiConfig { allow_plaintext: true, ..config }).await;
    assert_eq!(server.create_request("/livez").send().await.unwrap().status(), 200);
}
