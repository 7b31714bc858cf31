//! The call for the event feed, which skips the event types of later versions.

use std::fmt::Display;
use std::time::{Duration, Instant};

use reqwest::Method;
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde::de::value::MapDeserializer;
use serde_json::value::RawValue;

use super::{DOWNLOAD_TIMEOUT, JsonBody, NodeClient, NodeError, limit_silence, send};
use crate::api::{Event, EventData, EventPage};

impl NodeClient {
    /// Returns up to `limit` events after the cursor `after`, or from the beginning. Waits up to
    /// `wait` for the first. See also [`LATEST_CURSOR`](crate::api::LATEST_CURSOR).
    ///
    /// Events of a type that [`EventData`] lacks are skipped. An empty page is still the end of the
    /// feed, because a page that has only such events is replaced by the next one.
    pub async fn get_events(
        &self,
        after: Option<&str>,
        limit: u32,
        wait: Duration,
    ) -> Result<EventPage, NodeError> {
        let start = Instant::now();
        let (mut after, mut remaining_wait) = (after.map(str::to_owned), wait);
        loop {
            let body = self.fetch_event_body(after.as_deref(), limit, remaining_wait).await?;
            let (page, skipped_count) = parse_page(&body)?;
            if skipped_count == 0 || !page.data.is_empty() {
                return Ok(page);
            }
            (after, remaining_wait) =
                (Some(page.next_cursor), wait.saturating_sub(start.elapsed()));
        }
    }

    /// Like [`Self::get_events`], but returns before the events are parsed. A reader of tens of thousands of
    /// events per second can so request the next page meanwhile.
    pub async fn get_encoded_events(
        &self,
        after: Option<&str>,
        limit: u32,
        wait: Duration,
    ) -> Result<EncodedEventPage, NodeError> {
        #[derive(Deserialize)]
        struct Outline {
            #[serde(rename = "data")]
            _events: IgnoredAny,
            next_cursor: String,
        }
        let body = self.fetch_event_body(after, limit, wait).await?;
        let Outline { next_cursor, .. } = body.parse()?;
        Ok(EncodedEventPage { body, next_cursor })
    }

    async fn fetch_event_body(
        &self,
        after: Option<&str>,
        limit: u32,
        wait: Duration,
    ) -> Result<JsonBody, NodeError> {
        let request = self
            .create_waiting_request(Method::GET, &["v1", "events"], wait)
            .query(&[("after", after)])
            .query(&[("limit", limit)]);
        // A repeat of a page that is too large for a slow link would be just as large.
        let response = send(request.timeout(DOWNLOAD_TIMEOUT));
        let response = limit_silence(self.timeout.saturating_add(wait), response).await??;
        JsonBody::read_with_idle_timeout(response, self.timeout).await
    }
}

/// A page of the feed as the node has sent it.
pub struct EncodedEventPage {
    body: JsonBody,
    /// The value of `after` for the next request.
    pub next_cursor: String,
}

impl EncodedEventPage {
    /// Returns the events of known types. The feed may continue although there is none.
    pub fn parse_events(&self) -> Result<Vec<Event>, NodeError> {
        Ok(parse_page(&self.body)?.0.data)
    }
}

/// Returns the page without the events of unknown types, and their number.
fn parse_page(body: &JsonBody) -> Result<(EventPage, usize), NodeError> {
    if let Ok(page) = body.parse() {
        return Ok((page, 0));
    }
    let UnfilteredPage { data: events, next_cursor } = body.parse()?;
    let skipped_count = events.iter().filter(|event| event.0.is_none()).count();
    let data = events.into_iter().filter_map(|event| event.0).collect();
    Ok((EventPage { data, next_cursor }, skipped_count))
}

#[derive(Deserialize)]
struct UnfilteredPage {
    data: Vec<OptionalEvent>,
    next_cursor: String,
}

/// `None` if the event's type is unknown. A malformed event of a known type is an error, because
/// skipping it could lose a payment.
#[derive(Deserialize)]
#[serde(try_from = "Box<RawValue>")]
struct OptionalEvent(Option<Event>);

impl TryFrom<Box<RawValue>> for OptionalEvent {
    type Error = serde_json::Error;

    fn try_from(json: Box<RawValue>) -> Result<Self, Self::Error> {
        #[derive(Deserialize)]
        struct Tag {
            r#type: String,
        }
        match serde_json::from_str(json.get()) {
            Ok(event) => Ok(Self(Some(event))),
            Err(_) if is_unknown_type(&serde_json::from_str::<Tag>(json.get())?.r#type) => {
                Ok(Self(None))
            }
            Err(error) => Err(error),
        }
    }
}

/// Deserializes only the tag of [`EventData`], so that its variants are not listed a second time.
fn is_unknown_type(event_type: &str) -> bool {
    let tag = MapDeserializer::new([("type", event_type)].into_iter());
    matches!(EventData::deserialize(tag), Err(TagError::UnknownVariant))
}

#[derive(Debug, thiserror::Error)]
enum TagError {
    #[error("type is not a variant of EventData")]
    UnknownVariant,
    #[error("{0}")]
    Other(String),
}

impl serde::de::Error for TagError {
    fn custom<T: Display>(message: T) -> Self {
        Self::Other(message.to_string())
    }

    fn unknown_variant(_: &str, _: &'static [&'static str]) -> Self {
        Self::UnknownVariant
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};
    use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
    use tokio::net::TcpListener;

    use super::*;

    /// Serves `events`, which are types with their data, one per page. A cursor is an event count.
    async fn serve_feed(events: Vec<(&'static str, Value)>) -> NodeClient {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(async move {
            while let Ok((mut stream, _)) = listener.accept().await {
                let mut lines = BufReader::new(&mut stream).lines();
                let request_line = lines.next_line().await.unwrap().unwrap();
                while !lines.next_line().await.unwrap().unwrap().is_empty() {}
                let mut parameters = request_line.split(['?', '&', ' ']);
                let after = parameters.find_map(|parameter| parameter.strip_prefix("after="));
                let index: usize = after.map_or(0, |cursor| cursor.parse().unwrap());
                let cursor = events.len().min(index + 1).to_string();
                let data = Vec::from_iter(events.get(index).map(|(event_type, data)| {
                    json!({
                        "id": cursor, "cursor": cursor, "timestamp": "2027-01-01T00:00:00Z",
                        "type": event_type, "data": data,
                    })
                }));
                let page = json!({"data": data, "next_cursor": cursor});
                let response = format!("HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n{page}");
                stream.write_all(response.as_bytes()).await.unwrap();
            }
        });
        NodeClient::new(&url, "token").unwrap()
    }

    #[tokio::test]
    async fn unknown_types_are_skipped_and_only_the_end_is_an_empty_page() {
        let unknown = ("invoice.disputed", json!({"invoice": "88"}));
        let known = ("member.rolled_back", json!({"queued_count": 1}));
        let client = serve_feed(vec![unknown.clone(), unknown.clone(), known, unknown]).await;
        let page = client.get_events(None, 1, Duration::ZERO).await.unwrap();
        let types = Vec::from_iter(page.data.iter().map(|event| event.data.get_type()));
        assert_eq!((types, page.next_cursor.as_str()), (vec!["member.rolled_back"], "3"));
        let page = client.get_events(Some("3"), 1, Duration::ZERO).await.unwrap();
        assert_eq!(page, EventPage { data: Vec::new(), next_cursor: "4".to_owned() });
    }

    #[tokio::test]
    async fn malformed_event_of_a_known_type_is_an_error() {
        let client = serve_feed(vec![("payment.saved", json!({"status": "disputed"}))]).await;
        let error = client.get_events(None, 1, Duration::ZERO).await.unwrap_err();
        assert!(matches!(error, NodeError::InvalidResponse { status: 200, .. }), "{error}");
    }
}
