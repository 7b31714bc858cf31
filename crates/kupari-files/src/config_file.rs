//! Configuration files, whose settings the environment may add to and override.

use std::env;
use std::path::Path;

use anyhow::{Context, Result};
use serde::de::DeserializeOwned;
use toml::{Table, Value};

use crate::read_toml;

/// `KUPARI_CONFIG_API__LISTEN_ADDRESS` sets `listen_address` in the table `api`.
const VARIABLE_PREFIX: &str = "KUPARI_CONFIG_";
const TABLE_SEPARATOR: &str = "__";

/// Parses the TOML file at `path`, with the settings of the `KUPARI_CONFIG_*` variables.
pub fn read_config<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let names = env::vars_os().filter_map(|(name, _)| name.into_string().ok());
    let mut names: Vec<_> = names.filter(|name| name.starts_with(VARIABLE_PREFIX)).collect();
    if names.is_empty() {
        // Errors then have line numbers.
        return read_toml(path);
    }
    // A whole table sorts before its fields, which therefore override it.
    names.sort();
    let mut config = Value::Table(read_toml(path)?);
    for name in &names {
        let result = env::var(name).map_err(Into::into);
        result
            .and_then(|text| set_value(&mut config, &name[VARIABLE_PREFIX.len()..], text))
            .with_context(|| format!("invalid variable {name}"))?;
    }
    config
        .try_into()
        .with_context(|| format!("cannot parse {} with {}", path.display(), names.join(", ")))
}

/// `text` is a TOML value, such as `2` or `[0, 1]`, or else a string without its quotes.
fn set_value(mut value: &mut Value, key_path: &str, text: String) -> Result<()> {
    for key in key_path.to_lowercase().split(TABLE_SEPARATOR) {
        let table = value.as_table_mut().with_context(|| format!("{key} is not in a table"))?;
        value = table.entry(key).or_insert_with(|| Table::new().into());
    }
    *value = text.parse().unwrap_or(Value::String(text));
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn variable_sets_a_value_of_any_type_at_any_depth() {
        let mut config = Value::Table("replica = 0\napi.max_connections = 9".parse().unwrap());
        for (key_path, text) in [
            ("REPLICA", "2"),
            ("MEMBER", "\"1001\""),
            ("API__LISTEN_ADDRESS", "[::]:7001"),
            ("API__TLS__KEY_FILE", "/run/api.key"),
            ("API__TOKENS", "[{name = \"erp\"}]"),
        ] {
            set_value(&mut config, key_path, text.to_owned()).unwrap();
        }
        let expected = toml::toml! {
            replica = 2
            member = "1001"
            [api]
            max_connections = 9
            listen_address = "[::]:7001"
            tls.key_file = "/run/api.key"
            tokens = [{name = "erp"}]
        };
        assert_eq!(config, expected.into());
        assert!(set_value(&mut config, "REPLICA__INDEX", "1".to_owned()).is_err());
    }
}
