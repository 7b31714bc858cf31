//! Divides a pain.001 file into parts that are parsed one at a time, because the tree of a whole
//! file takes several times its size: each transaction, the rest of each `PmtInf`, and the rest of the file.

use std::ops::Range;

use anyhow::{Context, Result, bail, ensure};
use quick_xml::events::Event;
use roxmltree::{Document, Node, ParsingOptions};

use super::MESSAGE_NAMES;
use crate::MAX_ROW_COUNT;

const MAX_PART_BYTES: usize = 4 << 20;
/// The limit on the start tags that enclose a transaction, which are parsed again with each.
const MAX_CONTEXT_BYTES: usize = 8 << 10;
const MAX_DEPTH: usize = 256;
const MAX_ATTRIBUTE_COUNT: u32 = 64;

/// A `PmtInf` or a `CdtTrfTxInf`.
pub struct Part {
    range: Range<usize>,
    /// The start of the text that its parent omits. That includes the white space and comments after its predecessor.
    omitted_start: usize,
    pub line: u64,
}

/// A `PmtInf`.
pub struct Group {
    pub part: Part,
    start_tag: Range<usize>,
    transaction_indexes: Range<usize>,
}

/// The positions of the parts in a text.
pub struct Outline<'a> {
    text: &'a str,
    /// The start tags of the message and of its ancestors, outermost first.
    context: Vec<Range<usize>>,
    pub header_line: u64,
    pub groups: Vec<Group>,
    transactions: Vec<Part>,
}

/// The text of one part, enclosed in the tags of its ancestors, which may declare its namespaces.
pub struct Fragment {
    text: String,
    depth: usize,
    line: u64,
}

impl Fragment {
    /// Calls `visit` with the part's element.
    pub fn visit_element<T>(&self, visit: impl FnOnce(Node) -> T) -> Result<T> {
        let options = ParsingOptions {
            attributes_limit: MAX_ATTRIBUTE_COUNT,
            namespaces_limit: MAX_ATTRIBUTE_COUNT,
            ..ParsingOptions::default()
        };
        let document =
            Document::parse_with_options(&self.text, options).with_context(|| {
                match self.depth {
                    0 => "invalid XML".to_owned(),
                    _ => format!(
                        "invalid XML in the element on line {}, whose first line counts as 1",
                        self.line
                    ),
                }
            })?;
        let element =
            (0..self.depth).try_fold(document.root_element(), |it, _| it.first_element_child());
        Ok(visit(element.context("invalid XML")?))
    }
}

fn count_line_breaks(bytes: &[u8]) -> u64 {
    bytes.iter().filter(|&&byte| byte == b'\n').count() as u64
}

impl<'a> Outline<'a> {
    pub fn new(text: &'a str) -> Result<Self> {
        let (context, groups, transactions) = (Vec::new(), Vec::new(), Vec::new());
        let mut outline = Self { text, context, header_line: 1, groups, transactions };
        let mut reader = quick_xml::Reader::from_str(text);
        reader.config_mut().expand_empty_elements = true;
        let mut open_tags = Vec::<Range<usize>>::new();
        let (mut line, mut tag_end, mut part_depths) = (1, 0, [None; 2]);
        let (mut is_in_message, mut counted_end, mut tag_count) = (false, 0, 0);
        // The end of the latest part, unless a tag has followed it.
        let mut part_end = None;
        loop {
            let start = reader.buffer_position() as usize;
            let event = reader.read_event().with_context(|| {
                let offset = text.len().min(reader.error_position() as usize);
                format!("invalid XML on line {}", 1 + count_line_breaks(&text.as_bytes()[..offset]))
            })?;
            let end = reader.buffer_position() as usize;
            match event {
                Event::Start(tag) => {
                    line += count_line_breaks(&text.as_bytes()[counted_end..start]);
                    (counted_end, tag_end, tag_count) = (start, end, tag_count + 1);
                    let (name, depth) = (tag.local_name(), open_tags.len());
                    let is_named = |expected: &str| name.as_ref() == expected;
                    ensure!(
                        depth < MAX_DEPTH,
                        "line {line}: the elements are nested more than {MAX_DEPTH} deep"
                    );
                    ensure!(
                        tag_count <= MAX_PART_BYTES / 4,
                        "line {line}: too many elements follow the start of the latest transaction"
                    );
                    open_tags.push(start..end);
                    let omitted_start = part_end.take().unwrap_or(start);
                    let part = Part { range: start..end, omitted_start, line };
                    let is_message_child = is_in_message && depth == outline.context.len();
                    if MESSAGE_NAMES.into_iter().any(is_named) {
                        ensure!(
                            outline.context.is_empty(),
                            "the file has several messages; send each alone"
                        );
                        (outline.context, is_in_message) = (open_tags.clone(), true);
                    } else if is_message_child && is_named("GrpHdr") {
                        outline.header_line = line;
                    } else if is_message_child && is_named("PmtInf") {
                        let count = outline.transactions.len();
                        outline.groups.push(Group {
                            part,
                            start_tag: start..end,
                            transaction_indexes: count..count,
                        });
                        (part_depths[0], tag_count) = (Some(depth), 0);
                    } else if part_depths[0].is_some_and(|it| it + 1 == depth)
                        && is_named("CdtTrfTxInf")
                    {
                        outline.transactions.push(part);
                        (part_depths[1], tag_count) = (Some(depth), 0);
                    }
                    let count = outline.transactions.len().max(outline.groups.len());
                    ensure!(
                        count <= MAX_ROW_COUNT,
                        "the file exceeds {MAX_ROW_COUNT} transactions; split it"
                    );
                }
                Event::End(_) => {
                    open_tags.pop();
                    let (depth, end) = (open_tags.len(), end.max(tag_end));
                    is_in_message &= depth >= outline.context.len();
                    part_end = None;
                    if let Some(group) = outline.groups.last_mut() {
                        group.transaction_indexes.end = outline.transactions.len();
                        let parts = [Some(&mut group.part), outline.transactions.last_mut()];
                        for (part, part_depth) in parts.into_iter().zip(&mut part_depths) {
                            if let Some(part) = part.filter(|_| *part_depth == Some(depth)) {
                                (part.range.end, *part_depth, part_end) = (end, None, Some(end));
                            }
                        }
                    }
                }
                Event::Eof if open_tags.is_empty() => return Ok(outline),
                Event::Eof => bail!("invalid XML: the file ends before its elements are closed"),
                _ => {}
            }
        }
    }

    pub fn get_transactions(&self, group: &Group) -> &[Part] {
        &self.transactions[group.transaction_indexes.clone()]
    }

    /// Returns the file without its groups.
    pub fn extract_root(&self) -> Result<Fragment> {
        let part = Part { range: 0..self.text.len(), omitted_start: 0, line: 1 };
        self.extract_part(&[], &part, self.groups.iter().map(|group| &group.part))
    }

    /// Returns `group` without its transactions.
    pub fn extract_group(&self, group: &Group) -> Result<Fragment> {
        self.extract_part(&self.context, &group.part, self.get_transactions(group).iter())
    }

    pub fn extract_transaction(&self, group: &Group, transaction: &Part) -> Result<Fragment> {
        let context = [&self.context[..], std::slice::from_ref(&group.start_tag)].concat();
        self.extract_part(&context, transaction, [].iter())
    }

    fn extract_part<'p>(
        &self,
        context: &[Range<usize>],
        part: &Part,
        omitted: impl Iterator<Item = &'p Part>,
    ) -> Result<Fragment> {
        let line = part.line;
        ensure!(
            context.iter().map(Range::len).sum::<usize>() <= MAX_CONTEXT_BYTES,
            "line {line}: the start tags around the element exceed {MAX_CONTEXT_BYTES} bytes"
        );
        let start_tags = context.iter().map(|range| &self.text[range.clone()]);
        // The positions in the parser's errors then count from the part's line.
        let mut text = String::from_iter(start_tags.clone()).replace('\n', " ");
        let mut start = part.range.start;
        for gap in omitted
            .map(|it| it.omitted_start..it.range.end)
            .chain(std::iter::once(part.range.end..part.range.end))
        {
            ensure!(
                text.len() + gap.start - start <= MAX_PART_BYTES,
                "line {line}: the element exceeds {MAX_PART_BYTES} bytes, apart from its transactions"
            );
            text.push_str(&self.text[start..gap.start]);
            start = gap.end;
        }
        for tag in start_tags.rev() {
            let name = tag[1..].split(|it: char| it == '>' || it.is_ascii_whitespace()).next();
            text.extend(["</", name.unwrap_or_default(), ">"]);
        }
        Ok(Fragment { text, depth: context.len(), line })
    }
}
