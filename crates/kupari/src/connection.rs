//! How a command finds a member's nodes.

use std::env;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use kupari_client::{
    MemberClient, NodeClient, TrustRoots, create_http_client, is_remote_plaintext_url,
};
use kupari_devnet::Devnet;
use kupari_files::read_text;

/// A token is never an argument, because other users can read a process's arguments.
const TOKEN_VARIABLE: &str = "KUPARI_TOKEN";

/// The options of every command that calls the node API. Add with `#[command(flatten)]`.
#[derive(clap::Args)]
#[command(next_help_heading = "Connection")]
pub struct ConnectionArgs {
    /// A node of the member. Repeat it to fail over between nodes.
    #[arg(long = "url", value_name = "URL", env = "KUPARI_URL", value_delimiter = ',')]
    #[arg(required_unless_present = "directory", conflicts_with = "directory")]
    urls: Vec<String>,
    /// A file that holds the API token. Without it, the token is read from $KUPARI_TOKEN.
    #[arg(long, value_name = "FILE", env = "KUPARI_TOKEN_FILE")]
    token_file: Option<PathBuf>,
    /// The PEM certificates to trust for https, instead of the system's.
    #[arg(long, value_name = "FILE", env = "KUPARI_CA_FILE")]
    ca_file: Option<PathBuf>,
    /// Send the token to an http:// URL that is not a loopback address.
    #[arg(long, env = "KUPARI_ALLOW_PLAINTEXT")]
    allow_plaintext: bool,
    /// A devnet's directory, instead of --url and a token.
    #[arg(long, value_name = "DIR", requires = "member")]
    directory: Option<PathBuf>,
    /// The index of the devnet member to act as.
    #[arg(long, value_name = "N", requires = "directory", conflicts_with = "urls")]
    member: Option<usize>,
    /// How long to retry while no node is ready.
    #[arg(long, value_name = "DURATION", default_value = "15s")]
    #[arg(value_parser = humantime::parse_duration)]
    retry_timeout: Duration,
}

impl ConnectionArgs {
    /// Creates a client of the member's nodes. Sends nothing.
    pub fn create_client(&self) -> Result<MemberClient> {
        if let Some(url) = self.urls.iter().find(|url| is_remote_plaintext_url(url)) {
            ensure!(
                self.allow_plaintext,
                "--url {url} would send the token in clear text: use https://, or pass \
                 --allow-plaintext"
            );
        }
        let (urls, token) = match self.directory.as_deref().zip(self.member) {
            Some((directory, member)) => Devnet::read_credentials(directory, member)?,
            None => (self.urls.clone(), self.read_token()?),
        };
        let create_node_client = |url: &String| {
            let roots = match &self.ca_file {
                Some(path) => TrustRoots::Pem(read_text(path)?.into()),
                None => TrustRoots::select_for_url(url),
            };
            let http =
                create_http_client(&roots).context("cannot load the trusted certificates")?;
            Ok(NodeClient::with_http_client(http, url, &token)?)
        };
        let nodes = urls.iter().map(create_node_client).collect::<Result<Vec<_>>>()?;
        ensure!(!nodes.is_empty(), "the member has no node");
        Ok(MemberClient::new(nodes, self.retry_timeout))
    }

    fn read_token(&self) -> Result<String> {
        let text = match &self.token_file {
            Some(path) => read_text(path)?,
            None => env::var(TOKEN_VARIABLE).unwrap_or_default(),
        };
        ensure!(!text.trim().is_empty(), "no API token: set {TOKEN_VARIABLE} or pass --token-file");
        Ok(text.trim().to_owned())
    }
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;

    #[derive(Parser)]
    struct CommandLine {
        #[command(flatten)]
        connection: ConnectionArgs,
    }

    #[test]
    fn remote_http_url_requires_allow_plaintext() {
        let token_file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&token_file, "token").unwrap();
        let create_client = |options: &str| {
            let arguments = ["kupari", "--token-file", token_file.path().to_str().unwrap()];
            let command_line =
                CommandLine::parse_from(arguments.into_iter().chain(options.split(' ')));
            command_line.connection.create_client().map(drop)
        };
        let error = create_client("--url http://127.0.0.1:1,http://node.example").unwrap_err();
        assert!(error.to_string().contains("--url http://node.example would send"), "{error}");
        create_client("--url http://node.example --allow-plaintext").unwrap();
    }
}
