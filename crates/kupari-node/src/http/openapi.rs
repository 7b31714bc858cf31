//! The OpenAPI document, derived from the handlers and their types.

use std::sync::LazyLock;

use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use kupari_client::api::{PeriodStatement, Problem};
use serde_json::{Value, json};
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{Content, Ref, ResponseBuilder};
use utoipa::{Modify, OpenApi};

use super::{
    account, account_events, approvals, audit, checks, daily_statements, deposits, events, health,
    metrics, payments, period_statement, readiness, receipts, search, statements, token_info,
    tokens,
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
        approvals::approve_payment,
        approvals::approve_payments,
        approvals::release_payment,
        tokens::create_token,
        tokens::list_tokens,
        tokens::revoke_token,
        audit::list_audit_entries,
        payments::reconcile_payee,
        account::end_abstention,
        checks::check_payments,
        checks::list_duplicates,
        search::list_payments,
        statements::list_statements,
        statements::get_statement,
        daily_statements::list_daily_statements,
        daily_statements::get_daily_statement,
        period_statement::get_period_statement,
        deposits::submit_deposit,
        events::get_events,
        events::stream_events,
        account_events::list_account_events,
        receipts::get_receipt,
        receipts::import_receipt,
        account::get_balance,
        account::set_balance_alert,
        account::remove_balance_alert,
        account::list_members,
        super::accounts::list_accounts,
        account::request_settlement,
        token_info::get_token_info,
        health::get_status,
        health::check_liveness,
        readiness::check_readiness,
        metrics::get_metrics,
    ),
    components(schemas(Problem, PeriodStatement)),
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
    reference_total_subjects(&mut document["components"]["schemas"]);
    format!("{document:#}")
});

/// Makes `Event` a union of named objects, such as `PaymentSavedEvent`. It is derived as an `allOf`
/// over the `oneOf` of `EventData`, which client generators cannot represent.
///
/// The last variant takes the types of later versions. A discriminator would reject those, and a
/// `oneOf` would match twice in a generator that ignores `not`.
fn define_event_schemas(schemas: &mut Value) {
    const SHAPE: &str = "Event flattens EventData, which is tagged by type";
    let event = schemas["Event"].take();
    let data = schemas.as_object_mut().and_then(|map| map.remove("EventData")).expect(SHAPE);
    let (mut variants, mut known_types) = (Vec::new(), Vec::new());
    let mut define_variant = |name: &str, variant: &Value| {
        variants.push(json!({"$ref": format!("#/components/schemas/{name}")}));
        schemas[name] =
            json!({"allOf": [event["allOf"][1], variant], "description": variant["description"]});
    };
    for variant in data["oneOf"].as_array().expect(SHAPE) {
        let event_type = variant["properties"]["type"]["enum"][0].as_str().expect(SHAPE);
        let words = event_type.split(['.', '_']).chain(["event"]);
        let name: String = words.map(|word| word[..1].to_uppercase() + &word[1..]).collect();
        define_variant(&name, variant);
        known_types.push(event_type);
    }
    let unknown_variant = json!({
        "description": "An event of a type that a later version has added. Skip it.",
        "type": "object",
        "required": ["type"],
        "properties": {"type": {"type": "string", "not": {"enum": known_types}}, "data": {}},
    });
    define_variant("UnknownEvent", &unknown_variant);
    schemas["Event"] = json!({"description": event["description"], "anyOf": variants});
}

/// Makes each `WithTotal<T>` refer to `T`. It is derived with a copy of `T` in a nested `allOf`, whose
/// fields client generators drop.
fn reference_total_subjects(schemas: &mut Value) {
    for (name, schema) in schemas.as_object_mut().into_iter().flatten() {
        if let Some(subject) = name.strip_prefix("WithTotal_") {
            schema["allOf"][0] = json!({"$ref": format!("#/components/schemas/{subject}")});
        }
    }
}

pub(super) async fn get_openapi() -> impl IntoResponse {
    ([(CONTENT_TYPE, "application/json")], DOCUMENT_JSON.as_str())
}
