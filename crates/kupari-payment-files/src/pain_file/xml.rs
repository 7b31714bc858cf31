//! Elements and values of an XML document.

use anyhow::{Context, Result, ensure};
use encoding_rs::Encoding;
use jiff::civil::Time;
use jiff::fmt::temporal::Pieces;
use jiff::tz::TimeZone;
use jiff::{Timestamp, ToSpan};
use kupari_client::amount::parse_decimal;
use quick_xml::events::Event;
use roxmltree::Node;

use crate::time_zone::convert_local_time;

/// Returns the encoding that the XML declaration at the start of `bytes` names.
pub fn find_declared_encoding(bytes: &[u8]) -> Result<Option<&'static Encoding>> {
    let Ok(Event::Decl(declaration)) = quick_xml::Reader::from_reader(bytes).read_event() else {
        return Ok(None);
    };
    let Some(label) = declaration.encoding().transpose()? else { return Ok(None) };
    let encoding = Encoding::for_label_no_replacement(label.as_bytes())
        .with_context(|| format!("the declared encoding {label:?} is unknown"))?;
    // The declaration was readable as ASCII, so a file that declares UTF-16 is really UTF-8.
    Ok(Some(encoding.output_encoding()))
}

/// Converts an `xs:dateTime`, or the start of an `xs:date`. One without an offset is in `zone`.
pub fn parse_xml_time(text: &str, zone: &TimeZone) -> Result<Timestamp> {
    let text = match text.split_at_checked("YYYY-MM-DD".len()) {
        Some((date, offset)) if offset.starts_with(['Z', '+', '-']) => {
            &format!("{date}T00:00{offset}")
        }
        _ => text,
    };
    // XML Schema permits `24:00:00` for the start of the next day.
    let is_end_of_day = text.contains("T24:");
    let clock_text = text.replace("T24:", "T00:");
    let pieces = Pieces::parse(&clock_text)
        .ok()
        .filter(|pieces| !is_end_of_day || pieces.time() == Some(Time::MIN))
        .with_context(|| format!("{text:?} is not a date like 2027-01-08, or a time on one"))?;
    let zone = pieces.to_numeric_offset().map_or_else(|| zone.clone(), TimeZone::fixed);
    let date = pieces.date().saturating_add(i8::from(is_end_of_day).days());
    convert_local_time(date.to_datetime(pieces.time().unwrap_or_default()), &zone)
}

/// Converts an `xs:decimal`, in which `1.250` has one meaning, to minor units.
pub fn parse_xml_amount(text: &str) -> Result<u64> {
    let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
    let whole = whole.strip_prefix('+').unwrap_or(whole);
    Ok(parse_decimal(&format!("{whole:0>1}.{:0<2}", fraction.trim_end_matches('0')))?)
}

pub fn iter_children<'a, 'i>(
    parent: Node<'a, 'i>,
    name: &str,
) -> impl Iterator<Item = Node<'a, 'i>> {
    parent.children().filter(move |child| child.has_tag_name(name))
}

/// Follows `path`, each of whose elements may occur at most once.
pub fn find_element<'a, 'i>(mut element: Node<'a, 'i>, path: &str) -> Result<Option<Node<'a, 'i>>> {
    for name in path.split('/') {
        let mut children = iter_children(element, name);
        let Some(child) = children.next() else { return Ok(None) };
        ensure!(children.next().is_none(), "{name} occurs more than once");
        element = child;
    }
    Ok(Some(element))
}

/// Returns the element's text unless that is blank. A comment may split it into several nodes.
pub fn join_text_nodes(element: Node) -> Option<String> {
    let text: String =
        element.children().filter(Node::is_text).filter_map(|node| node.text()).collect();
    Some(text.trim().to_owned()).filter(|text| !text.is_empty())
}

/// Returns the value of `element` unless that is blank. Fails if it has a child element.
fn read_text(element: Node) -> Result<Option<String>> {
    let text = join_text_nodes(element);
    let content =
        if text.is_some() { "both text and elements" } else { "elements instead of text" };
    ensure!(element.first_element_child().is_none(), "{} has {content}", element.tag_name().name());
    Ok(text)
}

pub fn find_text(element: Node, path: &str) -> Result<Option<String>> {
    find_element(element, path)?.map_or(Ok(None), read_text)
}

/// Returns the texts of the children of `parent` that have this `name`, in order.
pub fn list_child_texts(parent: Node, name: &str) -> Result<Vec<String>> {
    iter_children(parent, name).filter_map(|child| read_text(child).transpose()).collect()
}

pub fn require_text(element: Node, path: &str) -> Result<String> {
    find_text(element, path)?.with_context(|| format!("{path} is missing"))
}

/// Returns the texts of those `paths` that exist, in order.
pub fn list_texts(element: Node, paths: &[&str]) -> Result<Vec<String>> {
    paths.iter().filter_map(|path| find_text(element, path).transpose()).collect()
}
