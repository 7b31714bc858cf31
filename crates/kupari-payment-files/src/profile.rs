//! A column profile: the declared meaning of a CSV file's columns, dates and titles.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use anyhow::{Context, Error, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use toml::Value;

use crate::dates::convert_date_format;

/// The placeholder for a rule that the user must choose.
const UNDECIDED: &str = "?";
const METADATA_PREFIX: &str = "metadata.";

/// A field of a payment, which at most one column sets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Field {
    Id,
    Payee,
    Amount,
    Currency,
    Priority,
    PaymentDate,
    ProcessAfter,
    ExpiresAt,
    OnInsufficientFunds,
    Reference,
    Memo,
    Invoice,
    Shipment,
    Leg,
}

serde_plain::derive_display_from_serialize!(Field);

impl Field {
    pub const REQUIRED: [Self; 3] = [Self::Id, Self::Payee, Self::Amount];
    /// In the order of [`kupari_types::REMITTANCE_TEXTS`].
    pub const TEXTS: [Self; 5] =
        [Self::Reference, Self::Memo, Self::Invoice, Self::Shipment, Self::Leg];
}

/// The meaning of one column.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Rule {
    Field(Field),
    /// The value of this metadata key.
    Metadata(String),
    Ignore,
    /// A cell sets nothing, and must not forbid or delay the payment.
    FreeText,
    /// Each cell must have one of these values, in any letter case.
    Require(Vec<String>),
    /// A cell must not name another member than the payer.
    Payer,
    /// A cell must not scale the amount or name another currency.
    Unit,
    /// A date of unknown purpose, which must not be in the future.
    PastDate,
}

impl Rule {
    /// Parses a rule's name, or `require A, B`.
    fn parse(text: &str) -> Result<Self> {
        if let Some(key) = find_metadata_key(text) {
            return Ok(Self::Metadata(key.to_lowercase()));
        }
        if let Some(values) = text.strip_prefix("require ") {
            return Ok(Self::Require(values.split(',').map(|value| value.trim().into()).collect()));
        }
        Ok(match &*text.to_lowercase() {
            "ignore" => Self::Ignore,
            "free_text" => Self::FreeText,
            "payer" => Self::Payer,
            "unit" => Self::Unit,
            "past_date" => Self::PastDate,
            name => Self::Field(serde_plain::from_str(name).ok().with_context(|| {
                format!("replace {text:?} with a field such as \"amount\", with \"ignore\", or with required values")
            })?),
        })
    }

    fn from_toml(value: &Value) -> Result<Self> {
        let table = value.as_table().filter(|table| table.len() == 1);
        match (value, table.and_then(|table| table.get("require"))) {
            (Value::String(text), _) => Self::parse(text),
            (_, Some(Value::String(text))) => Ok(Self::Require(vec![text.clone()])),
            (_, Some(values)) => Ok(Self::Require(values.clone().try_into()?)),
            _ => bail!("expected a string or {{ require = [\"VALUE\"] }}"),
        }
    }
}

/// Writes a TOML value.
impl fmt::Display for Rule {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let name = match self {
            Self::Require(values) => {
                return write!(formatter, "{{ require = {} }}", format_array(values));
            }
            Self::Field(field) => &field.to_string(),
            Self::Metadata(key) => &format!("{METADATA_PREFIX}{key}"),
            Self::Ignore => "ignore",
            Self::FreeText => "free_text",
            Self::Payer => "payer",
            Self::Unit => "unit",
            Self::PastDate => "past_date",
        };
        formatter.write_str(&format_string(name))
    }
}

/// Returns `KEY` if `name` is `metadata.KEY`.
pub(crate) fn find_metadata_key(name: &str) -> Option<&str> {
    let (prefix, key) = name.split_at_checked(METADATA_PREFIX.len())?;
    prefix.eq_ignore_ascii_case(METADATA_PREFIX).then_some(key)
}

/// Returns `text` as a TOML string without control characters, so that it is also safe in a comment
/// and on a terminal. The `toml` crate would write a line break literally.
fn format_string(text: &str) -> String {
    let characters = text.chars().map(|character| match character {
        '"' | '\\' => format!("\\{character}"),
        _ if character.is_control() => format!("\\u{:04X}", u32::from(character)),
        _ => character.to_string(),
    });
    format!("\"{}\"", String::from_iter(characters))
}

fn format_array(texts: &[String]) -> String {
    format!("[{}]", Vec::from_iter(texts.iter().map(|text| format_string(text))).join(", "))
}

/// Returns the form in which a profile's names, values and titles are compared with a file's.
pub(crate) fn fold_name(name: &str) -> String {
    Vec::from_iter(kupari_types::text::fold_text(name).split_whitespace()).join(" ")
}

/// What the user has declared about a CSV layout. Other columns keep their built-in meaning.
#[derive(Clone, Debug, Default)]
pub struct Profile {
    /// Whether a payment has the same id in every export, as `--stable-ids` declares.
    pub(crate) has_stable_ids: bool,
    pub(crate) date_format: Option<String>,
    /// Whole titles, or prefixes that end with `*`.
    pub(crate) ignored_titles: Vec<String>,
    /// By the result of [`fold_name`].
    pub(crate) rules: BTreeMap<String, Rule>,
}

impl FromStr for Profile {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        #[derive(Default, Deserialize)]
        #[serde(default, deny_unknown_fields)]
        struct Document {
            date_format: Option<String>,
            ignored_titles: Vec<String>,
            stable_ids: bool,
            columns: toml::Table,
        }
        let Document { date_format, ignored_titles, stable_ids, columns } = toml::from_str(text)?;
        date_format.as_deref().map(convert_date_format).transpose()?;
        let mut rules = BTreeMap::new();
        for (name, value) in &columns {
            let rule = Rule::from_toml(value).with_context(|| format!("column {name:?}"))?;
            ensure!(rules.insert(fold_name(name), rule).is_none(), "column {name:?} occurs twice");
        }
        Ok(Self { has_stable_ids: stable_ids, date_format, ignored_titles, rules })
    }
}

/// One column of a file, with its rule.
#[derive(Debug)]
pub(crate) struct Column {
    pub index: usize,
    /// `#N` if the header has no name at position N, from 1, and `NAME #N` if it repeats a name.
    pub name: String,
    /// `None` if no rule can be proposed.
    pub rule: Option<Rule>,
    /// Whether `rule` is only a proposal.
    pub is_unknown: bool,
    /// The first distinct values.
    pub samples: Vec<String>,
}

/// Something that only the user can decide.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Question {
    /// The rule of the column with this name and these sample values. The last field is a proposed rule, in TOML.
    Column(String, Vec<String>, Option<String>),
    /// The name of the column that has this required field.
    MissingField(String),
    /// The format of this ambiguous or unreadable date.
    DateFormat(String),
    /// Whether to ignore this title.
    Title(String),
}

impl Question {
    /// Adds the user's `answer` to `profile`.
    pub fn apply_answer(&self, answer: &str, profile: &mut Profile) -> Result<()> {
        match self {
            Self::Column(name, _, Some(proposal))
                if ["y", "yes"].contains(&&*answer.to_lowercase()) =>
            {
                profile.assign_rule(name, Rule::from_toml(&proposal.parse()?)?)
            }
            Self::Column(name, ..) => profile.assign_rule(name, Rule::parse(answer)?),
            Self::MissingField(field) => profile.assign_rule(answer, Rule::parse(field)?),
            Self::DateFormat(_) => {
                convert_date_format(answer)?;
                profile.date_format = Some(answer.to_owned());
            }
            Self::Title(title) => {
                ensure!(answer.eq_ignore_ascii_case("ignore"), "expected \"ignore\"");
                profile.ignored_titles.push(title.clone());
            }
        }
        Ok(())
    }
}

impl Profile {
    pub(crate) fn ignores_title(&self, title: &str) -> bool {
        let title = fold_name(title);
        self.ignored_titles.iter().map(|pattern| fold_name(pattern)).any(|pattern| {
            pattern.strip_suffix('*').map_or(title == pattern, |prefix| title.starts_with(prefix))
        })
    }

    /// Sets the rule of the column `name`. A column that had the same field is then ignored.
    fn assign_rule(&mut self, name: &str, rule: Rule) {
        for other in self.rules.values_mut() {
            if matches!(rule, Rule::Field(_)) && *other == rule {
                *other = Rule::Ignore;
            }
        }
        self.rules.insert(fold_name(name), rule);
    }
}

impl fmt::Display for Question {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Column(name, samples, proposal) => write!(
                formatter,
                "The column {name:?} has {samples:?}. Enter {}a field such as amount or payment_date, ignore, or require VALUE",
                proposal.as_ref().map_or(String::new(), |rule| format!("y for {rule}, or else "))
            ),
            Self::MissingField(field) => write!(formatter, "Enter the name of the {field} column"),
            Self::DateFormat(text) => {
                write!(formatter, "Enter the format of the date {text:?}, such as DD/MM/YYYY")
            }
            Self::Title(title) => write!(
                formatter,
                "The title {title:?} may name another payer or a later date. To pay now, enter ignore"
            ),
        }
    }
}

/// The error for a file that its profile does not fully describe. It holds a proposed profile.
#[derive(Debug)]
pub struct ProfileDraft {
    pub(crate) base: Profile,
    pub(crate) columns: Vec<Column>,
    /// The required fields that neither a built-in name nor `base` assigns.
    pub(crate) missing_fields: Vec<Field>,
    pub(crate) unclear_date: Option<String>,
    pub(crate) unclear_titles: Vec<String>,
}

impl ProfileDraft {
    pub(crate) fn is_complete(&self) -> bool {
        self.list_causes().is_empty()
    }

    fn list_causes(&self) -> Vec<String> {
        let fields = self.missing_fields.iter().map(|field| {
            format!("the header has no {field} column (id, payee and amount are required)")
        });
        let columns = (self.columns.iter().filter(|column| column.is_unknown))
            .map(|column| format!("the meaning of the column {:?} is unknown", column.name));
        let date = (self.unclear_date.iter()).map(|text| {
            format!("the date {text:?} is ambiguous or unreadable without a date_format")
        });
        let titles = (self.unclear_titles.iter())
            .map(|title| format!("the title {title:?} may name another payer or a later date"));
        fields.take(1).chain(columns).chain(date).chain(titles).collect()
    }

    /// Returns the first decision that the user has yet to make. A proposal needs one too.
    pub fn find_question(&self) -> Option<Question> {
        let is_unassigned = |&&field: &&Field| {
            self.columns.iter().all(|column| column.rule != Some(Rule::Field(field)))
        };
        let field = self.missing_fields.iter().find(is_unassigned);
        let column = self.columns.iter().find(|column| column.is_unknown);
        let ask_column = |column: &Column| {
            let proposal = column.rule.as_ref().map(Rule::to_string);
            Question::Column(column.name.clone(), column.samples.clone(), proposal)
        };
        (field.map(|field| Question::MissingField(field.to_string())))
            .or(column.map(ask_column))
            .or(self.unclear_date.clone().map(Question::DateFormat))
            .or(self.unclear_titles.first().cloned().map(Question::Title))
    }

    /// Returns the proposed profile. It cannot be used until each question is answered in it.
    pub fn to_toml(&self) -> String {
        let mut lines = self.base.format_settings();
        if let Some(text) = &self.unclear_date {
            let text = format_string(text);
            lines.push(format!(
                "date_format = \"{UNDECIDED}\"  # of {text}, such as \"DD/MM/YYYY\""
            ));
        }
        if !self.unclear_titles.is_empty() {
            let titles = [&self.base.ignored_titles[..], &self.unclear_titles].concat();
            lines.push("# To pay now despite these titles (a final * matches any text):".into());
            lines.push(format!("# ignored_titles = {}", format_array(&titles)));
        }
        lines.push("[columns]".into());
        // Built-in rules are omitted, because they also depend on each file's values.
        let columns = self.columns.iter().filter(|column| column.is_unknown);
        lines.extend(self.base.format_rules());
        lines.extend(columns.map(Column::format_entry));
        lines.join("\n") + "\n"
    }
}

impl Column {
    fn format_entry(&self) -> String {
        let rule = self.rule.as_ref().map_or(format_string(UNDECIDED), Rule::to_string);
        format!("{} = {rule}  # has {}", format_string(&self.name), format_array(&self.samples))
    }
}

impl Profile {
    /// Returns the text of a profile file.
    pub fn to_toml(&self) -> String {
        [self.format_settings(), vec!["[columns]".into()], self.format_rules()].concat().join("\n")
            + "\n"
    }

    fn format_settings(&self) -> Vec<String> {
        let format =
            self.date_format.iter().map(|text| format!("date_format = {}", format_string(text)));
        let titles = (!self.ignored_titles.is_empty())
            .then(|| format!("ignored_titles = {}", format_array(&self.ignored_titles)));
        let stable_ids = self.has_stable_ids.then(|| "stable_ids = true".to_owned());
        format.chain(titles).chain(stable_ids).collect()
    }

    fn format_rules(&self) -> Vec<String> {
        self.rules.iter().map(|(name, rule)| format!("{} = {rule}", format_string(name))).collect()
    }
}

impl fmt::Display for ProfileDraft {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.list_causes().join("; "))
    }
}

impl std::error::Error for ProfileDraft {}
