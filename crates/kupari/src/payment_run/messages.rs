//! Errors or warnings about rows, of which only the first are kept.

use std::collections::BTreeMap;

use kupari_payment_files::MAX_MESSAGE_COUNT;

/// Prints `messages`, which are the first of `count`.
pub fn print_messages<'a>(
    severity: &str,
    messages: impl IntoIterator<Item = &'a String>,
    count: usize,
) {
    messages.into_iter().for_each(|message| eprintln!("{severity}: {message}"));
    if count > MAX_MESSAGE_COUNT {
        eprintln!("{severity}: and {} more", count - MAX_MESSAGE_COUNT);
    }
}

/// At most one message for each row.
#[derive(Default)]
pub struct RowMessages {
    /// By row index.
    has_message: Vec<bool>,
    first_messages: BTreeMap<usize, String>,
}

impl RowMessages {
    /// Sets the message about the row at `index`.
    pub fn insert(&mut self, index: usize, create_message: impl FnOnce() -> String) {
        self.has_message.resize(self.has_message.len().max(index + 1), false);
        self.has_message[index] = true;
        let messages = &mut self.first_messages;
        if messages.len() < MAX_MESSAGE_COUNT || messages.keys().next_back() >= Some(&index) {
            messages.insert(index, create_message());
        }
        if messages.len() > MAX_MESSAGE_COUNT {
            messages.pop_last();
        }
    }

    pub fn contains(&self, index: usize) -> bool {
        self.has_message.get(index) == Some(&true)
    }

    /// Iterates over the indexes of the rows that have a message.
    pub fn iter_indexes(&self) -> impl Iterator<Item = usize> {
        (0..self.has_message.len()).filter(|&index| self.has_message[index])
    }

    pub fn count_rows(&self) -> usize {
        self.iter_indexes().count()
    }

    pub fn print(&self, severity: &str) {
        print_messages(severity, self.first_messages.values(), self.count_rows());
    }
}
