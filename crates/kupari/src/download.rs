//! Copies an export to an output, and continues on another node if the first one fails in between.

use std::cell::RefCell;
use std::io::Write;

use anyhow::{Context, Result, ensure};
use kupari_client::{MemberClient, NodeClient, NodeError, StatementDownload};
use xxhash_rust::xxh3::Xxh3;

const ADVICE: &str = "the statement is incomplete; repeat the command";

/// The length and the hash of the start of an export.
#[derive(Default)]
struct Prefix {
    byte_count: usize,
    hasher: Xxh3,
}

impl Prefix {
    fn add_bytes(&mut self, bytes: &[u8]) {
        self.byte_count += bytes.len();
        self.hasher.update(bytes);
    }
}

/// A stream cannot take back what it has got. So a later attempt skips that part, which must be equal.
struct Output<W> {
    writer: W,
    written: Prefix,
}

impl<W: Write> Output<W> {
    /// `received` is what precedes `chunk` in its attempt.
    fn write_chunk(&mut self, received: &mut Prefix, chunk: &[u8]) -> Result<()> {
        let old_byte_count = (self.written.byte_count - received.byte_count).min(chunk.len());
        let (old_bytes, new_bytes) = chunk.split_at(old_byte_count);
        received.add_bytes(old_bytes);
        if received.byte_count == self.written.byte_count {
            self.check_equal(received)?;
            self.writer.write_all(new_bytes).context("cannot write the statement")?;
            received.add_bytes(new_bytes);
            self.written.add_bytes(new_bytes);
        }
        Ok(())
    }

    fn check_equal(&self, received: &Prefix) -> Result<()> {
        let is_equal = received.hasher.digest() == self.written.hasher.digest();
        ensure!(is_equal, "a node failed, and another one sends other contents, so {ADVICE}");
        Ok(())
    }
}

/// Writes the export that `start_download` requests to `writer`.
pub async fn copy_download(
    client: &MemberClient,
    start_download: impl AsyncFn(&NodeClient) -> Result<StatementDownload, NodeError>,
    writer: impl Write,
) -> Result<()> {
    let output = RefCell::new(Output { writer, written: Prefix::default() });
    // The inner error is not a node's, so it ends the attempts.
    let run_attempt = async |node: &NodeClient| -> Result<Result<()>, NodeError> {
        let (mut download, mut received) = (start_download(node).await?, Prefix::default());
        while let Some(chunk) = download.read_chunk().await? {
            if let Err(error) = output.borrow_mut().write_chunk(&mut received, chunk.as_ref()) {
                return Ok(Err(error));
            }
        }
        Ok(output.borrow().check_equal(&received))
    };
    let result = client.call(run_attempt).await;
    let mut output = output.into_inner();
    match result {
        Err(error) if output.written.byte_count > 0 => Err(error).context(ADVICE),
        result => result?.and_then(|()| Ok(output.writer.flush()?)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn later_attempt_continues_only_an_equal_start() {
        let mut output = Output { writer: Vec::new(), written: Prefix::default() };
        let mut run_attempt = |chunks: &[&str]| {
            let mut received = Prefix::default();
            chunks.iter().try_for_each(|it| output.write_chunk(&mut received, it.as_bytes()))?;
            output.check_equal(&received)
        };
        run_attempt(&["ab", "c"]).unwrap();
        assert!(run_attempt(&["ab"]).is_err() && run_attempt(&["a", "xcd"]).is_err());
        run_attempt(&["a", "bcd", "e"]).unwrap();
        assert_eq!(output.writer, b"abcde");
    }
}
