//! The body of an exported statement.

use std::time::Duration;

use reqwest::Response;

use super::activity::record_response_part;
use super::{NodeError, limit_silence};
use crate::api::StatementFormat;

/// The length of the start of a line that identifies the last line in every format.
const LINE_PREFIX_BYTES: usize = 32;

/// How long an export may send nothing, before its headers too.
pub(super) const SILENCE_TIMEOUT: Duration = Duration::from_secs(60);

/// The body of a statement, which arrives in chunks. Read it inside
/// [`MemberClient::call`](crate::MemberClient::call), which leaves a node that stops sending.
#[derive(Debug)]
pub struct StatementDownload {
    response: Response,
    trailer: TrailerDetector,
}

impl StatementDownload {
    pub(super) fn new(response: Response, format: StatementFormat) -> Self {
        Self { response, trailer: TrailerDetector { format, ..TrailerDetector::default() } }
    }

    /// Returns the next chunk, or `None` after the last. A truncated body is an error, even if a
    /// proxy has framed it as a complete response.
    pub async fn read_chunk(&mut self) -> Result<Option<impl AsRef<[u8]> + use<>>, NodeError> {
        let chunk = limit_silence(SILENCE_TIMEOUT, self.response.chunk()).await??;
        match &chunk {
            Some(bytes) => {
                record_response_part();
                self.trailer.scan_bytes(bytes);
            }
            None if self.trailer.is_complete => {}
            None => {
                let cause = "the statement ends before its last line".to_owned();
                let status = self.response.status().as_u16();
                return Err(NodeError::InvalidResponse { status, cause });
            }
        }
        Ok(chunk)
    }
}

/// Recognizes the line with which a statement ends. A payer's text cannot imitate it: JSON escapes
/// line breaks, XML escapes `<`, and CSV has line breaks only between quotes.
#[derive(Debug, Default)]
struct TrailerDetector {
    format: StatementFormat,
    line_prefix: Vec<u8>,
    is_quoted: bool,
    /// Whether the bytes so far end with that line.
    is_complete: bool,
}

impl TrailerDetector {
    fn scan_bytes(&mut self, bytes: &[u8]) {
        for &byte in bytes {
            self.is_quoted ^= byte == b'"' && self.format == StatementFormat::Csv;
            let is_line_end = byte == b'\n' && !self.is_quoted;
            self.is_complete = is_line_end && self.is_last_line();
            if is_line_end {
                self.line_prefix.clear();
            } else if self.line_prefix.len() < LINE_PREFIX_BYTES {
                self.line_prefix.push(byte);
            }
        }
    }

    fn is_last_line(&self) -> bool {
        let line = &self.line_prefix;
        match self.format {
            StatementFormat::Json => line.starts_with(b"],\"entry_count\":"),
            StatementFormat::Csv => line.split(|&byte| byte == b',').nth(1) == Some(b"closing"),
            StatementFormat::Camt053 => line.ends_with(b"</Document>"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_proper_prefix_of_a_statement_is_complete() {
        for (format, text) in [
            (StatementFormat::Json, "{\"entries\":[\n{\"id\":\"\\\"\"}\n],\"entry_count\":1}\n"),
            (StatementFormat::Csv, "7,payment,\"\"\"\n7,closing,,EUR\r\n\"\r\n7,closing,,EUR\r\n"),
            (StatementFormat::Camt053, "<Ustrd>\"\n&lt;/Document&gt;\n</Ustrd>\n</A></Document>\n"),
        ] {
            let mut trailer = TrailerDetector { format, ..TrailerDetector::default() };
            for (index, byte) in text.bytes().enumerate() {
                assert!(!trailer.is_complete, "{:?}", &text[..index]);
                trailer.scan_bytes(&[byte]);
            }
            assert!(trailer.is_complete, "{text:?}");
        }
    }
}
