//! Reads a payment file with its column profile, and completes that profile on a terminal.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::{env, fs};

use anyhow::{Context, Result, bail, ensure};
use jiff::{Timestamp, ZonedDateTime};
use kupari_files::table::read_text;
use kupari_payment_files::time_zone::find_system_zone;
use kupari_payment_files::{Profile, ProfileDraft, Question, Validator, csv_file, pain_file};

use crate::output_file::OutputFile;

/// A profile with new decisions, which is saved once the user confirms the run.
pub struct UnsavedProfile {
    path: PathBuf,
    profile: Profile,
}

impl UnsavedProfile {
    pub fn save(self) -> Result<()> {
        let write_file = || -> io::Result<()> {
            self.path.parent().map(fs::create_dir_all).transpose()?;
            let file = OutputFile::create(&self.path)?;
            file.as_file().write_all(self.profile.to_toml().as_bytes())?;
            file.commit()
        };
        write_file().with_context(|| {
            format!(
                "cannot write {}; nothing was submitted. Pass another --profile",
                self.path.display()
            )
        })
    }
}

/// Returns a validator that has read `text`. Without `profile_path`, the saved profile of the file's
/// layout applies. If the profile is incomplete and `is_interactive` is false, prints a draft and fails.
pub fn validate_file(
    text: &str,
    create_validator: impl Fn() -> Validator,
    profile_path: Option<&Path>,
    is_interactive: bool,
) -> Result<(Validator, Option<UnsavedProfile>)> {
    let now = ZonedDateTime::new(Timestamp::now(), find_system_zone());
    let mut validator = create_validator();
    if pain_file::is_xml(text) {
        ensure!(profile_path.is_none(), "--profile applies only to CSV files");
        pain_file::read_rows(text, &mut validator, now.time_zone())?;
        return Ok((validator, None));
    }
    let path = match profile_path {
        Some(path) => Some(path.to_owned()),
        None => find_default_path(&csv_file::compute_layout_id(text, &validator)?),
    };
    let is_required = profile_path.is_some() && !is_interactive;
    let existing_path = path.as_deref().filter(|path| is_required || path.exists());
    let mut profile = existing_path.map(read_profile).transpose()?.unwrap_or_default();
    let mut has_changed = false;
    while let Err(error) = csv_file::read_rows(text, &profile, &mut validator, &now) {
        let draft = error.downcast::<ProfileDraft>()?;
        if !is_interactive {
            eprintln!("{}", draft.to_toml());
            bail!(
                "{draft}; nothing was submitted. Review the profile above, save it to a file and pass \
                 --profile FILE, or confirm one run on a terminal"
            );
        }
        ask_question(&draft.find_question().context(draft)?, &mut profile)?;
        (validator, has_changed) = (create_validator(), true);
    }
    validator.titles.iter().for_each(|title| eprintln!("title: {title:?}"));
    if !validator.ignored_columns.is_empty() {
        eprintln!("ignored columns: {:?}", validator.ignored_columns);
    }
    let times = validator.rows.iter().filter_map(|row| row.process_after);
    if let Some((first, last)) = times.clone().min().zip(times.max()) {
        let [first, last] = [first, last].map(|time| now.time_zone().to_datetime(time).date());
        eprintln!("payment dates: {first} to {last}");
    }
    let path = path.filter(|_| has_changed);
    path.iter().for_each(|path| eprintln!("confirming saves this profile as {}", path.display()));
    Ok((validator, path.map(|path| UnsavedProfile { path, profile })))
}

/// Returns `None` if the user has no home directory.
fn find_default_path(layout_id: &str) -> Option<PathBuf> {
    let configured =
        env::var_os("XDG_CONFIG_HOME").map(PathBuf::from).filter(|path| path.is_absolute());
    let directory = configured.or_else(|| Some(env::home_dir()?.join(".config")))?;
    Some(directory.join(format!("kupari/profiles/{layout_id}.toml")))
}

fn read_profile(path: &Path) -> Result<Profile> {
    // A comment, so that it is valid before a printed draft.
    eprintln!("# using the profile {}", path.display());
    let profile = read_text(path).and_then(|text| text.parse());
    profile.with_context(|| format!("cannot read the profile {}", path.display()))
}

fn ask_question(question: &Question, profile: &mut Profile) -> Result<()> {
    loop {
        eprint!("{question}: ");
        let mut answer = String::new();
        io::stdin().read_line(&mut answer)?;
        ensure!(!answer.trim().is_empty(), "not answered; nothing was submitted");
        match question.apply_answer(answer.trim(), profile) {
            Ok(()) => return Ok(()),
            Err(error) => eprintln!("{error:#}"),
        }
    }
}
