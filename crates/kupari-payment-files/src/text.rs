//! The text of a payment file.

use anyhow::{Result, anyhow, ensure};
use encoding_rs::{Encoding, UTF_8};
use kupari_files::table::decode_text;

use crate::pain_file;

/// Decodes `bytes` as `encoding`. The default is the encoding that they declare, or UTF-8.
pub fn decode_file(bytes: Vec<u8>, encoding: Option<&'static Encoding>) -> Result<String> {
    let encoding = match encoding {
        Some(encoding) => encoding,
        None => pain_file::find_declared_encoding(&bytes)?.unwrap_or(UTF_8),
    };
    // Text in another encoding is practically never valid UTF-8, and a misread id is a new id.
    let is_misdeclared = encoding.output_encoding() != UTF_8
        && Encoding::for_bom(&bytes).is_none()
        && !bytes.is_ascii()
        && str::from_utf8(&bytes).is_ok();
    ensure!(!is_misdeclared, "the file is UTF-8, not {}; pass --encoding utf-8", encoding.name());
    decode_text(bytes, encoding)
        .map_err(|error| anyhow!("{error}, or pass its --encoding, such as windows-1252"))
}
