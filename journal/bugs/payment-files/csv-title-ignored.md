# A title's payer and date of payment were ignored

**Found by** a model that tested the clients.

**How it showed.** A file that began with `Payer: member-2` or `Execution date: 15.3.2027` was valid for any member at any time.

**Cause.** Titles were checked only for a currency.

**Fix.** `titles.rs` applies the rules of the columns to labelled values in a title.

**Cost.** A title such as `Payment run 2027-03-15` needs `--process-after` before that day.

**Tests.** `title_with_another_payer_or_a_later_date_of_payment_is_rejected`.
