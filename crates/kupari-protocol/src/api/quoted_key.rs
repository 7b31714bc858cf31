//! The quoted form of an idempotency key.

/// Returns the content of `value` if it is in double quotes, within which `\` escapes `"` and `\`.
pub fn parse_quoted_key(value: &str) -> Option<String> {
    let (mut characters, mut key) = (value.strip_prefix('"')?.chars(), String::new());
    loop {
        key.push(match characters.next()? {
            '"' => return characters.next().is_none().then_some(key),
            '\\' => characters.next().filter(|escaped| matches!(escaped, '"' | '\\'))?,
            character => character,
        });
    }
}
