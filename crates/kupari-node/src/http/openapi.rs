//! The OpenAPI document, derived from the handlers and their types.

use std::sync::LazyLock;

use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use kupari_client::api::Problem;
use serde_json::{Value, json};
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{Content, Ref, ResponseBuilder};
use utoipa::{Modify, OpenApi};

use super::{
    account, checks, daily_statements, events, health, metrics, payments, readiness, receipts,
    search, statements, token_info,
};

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Kupari node API",
        description = "One member's payments. Any ready node of the member answers for it.",
    ),
    paths(
        payments::submit_payment,
        payments::submit_bulk,
        payments::get_payment,
        payments::get_payment_named_bulk,
        payments::cancel_payment,
        payments::confirm_payment,
        payments::reconcile_payee,
        account::end_abstention,
        checks::check_payments,
        checks::list_duplicates,
        search::list_payments,
        statements::list_statements,
        statements::get_statement,
        daily_statements::list_daily_statements,
        daily_statements::get_daily_statement,
        events::get_events,
        events::stream_events,
        receipts::get_receipt,
        receipts::import_receipt,
        account::get_balance,
        account::set_balance_alert,
        account::remove_balance_alert,
        account::list_members,
        account::request_settlement,
        token_info::get_token_info,
        health::get_status,
        health::check_liveness,
        readiness::check_readiness,
        metrics::get_metrics,
    ),
    components(schemas(Problem)),
    security(("token" = [])),
    modifiers(&SharedDefinitions),
)]
struct Document;

/// Adds the token scheme, and the error responses that every operation has.
struct SharedDefinitions;

impl Modify for SharedDefinitions {
    fn modify(&self, document: &mut utoipa::openapi::OpenApi) {
        let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
        document.components.get_or_insert_default().add_security_scheme("token", scheme);
        let errors = [
            ("4XX", "The request failed. `code` says why, and `field` where."),
            ("503", "The member is not ready. Repeat the request, on any of its nodes."),
        ];
        let path_items = document.paths.paths.values_mut();
        let methods = path_items
            .flat_map(|item| [&mut item.get, &mut item.post, &mut item.put, &mut item.delete]);
        for operation in methods.flatten() {
            for (status, description) in errors {
                let content = Content::new(Some(Ref::from_schema_name("Problem")));
                let response = ResponseBuilder::new()
                    .description(description)
                    .content(Problem::CONTENT_TYPE, content);
                operation.responses.responses.entry(status.to_owned()).or_insert(response.into());
            }
        }
    }
}

/// Built at the first request, because most nodes never get one.
static DOCUMENT_JSON: LazyLock<String> = LazyLock::new(|| {
    let mut document = json!(Document::openapi());
    define_event_schemas(&mut document["components"]["schemas"]);
    format!("{document:#}")
});

/// Makes `Event` a discriminated union of named objects, such as `PaymentSavedEvent`. It is derived
/// as an `allOf` over the `oneOf` of `EventData`, which client generators cannot represent.
fn define_event_schemas(schemas: &mut Value) {
    const SHAPE: &str = "Event flattens EventData, which is tagged by type";
    let event = schemas["Event"].take();
    let data = schemas.as_object_mut().and_then(|map| map.remove("EventData")).expect(SHAPE);
    let (mut variants, mut mapping) = (Vec::new(), json!({}));
    for variant in data["oneOf"].as_array().expect(SHAPE) {
        let event_type = variant["properties"]["type"]["enum"][0].as_str().expect(SHAPE);
        let words = event_type.split(['.', '_']).chain(["event"]);
        let name: String = words.map(|word| word[..1].to_uppercase() + &word[1..]).collect();
        mapping[event_type] = format!("#/components/schemas/{name}").into();
        variants.push(json!({"$ref": mapping[event_type]}));
        schemas[name] =
            json!({"allOf": [event["allOf"][1], variant], "description": variant["description"]});
    }
    schemas["Event"] = json!({
        "description": event["description"],
        "oneOf": variants,
        "discriminator": {"propertyName": "type", "mapping": mapping},
    });
}

pub(super) async fn get_openapi() -> impl IntoResponse {
    ([(CONTENT_TYPE, "application/json")], DOCUMENT_JSON.as_str())
}
