# Narrower exceptions for dates paid some files early, and refused others

**Found by** a model that tested [the previous fix](title-value-excuses-date.md).

**How it showed.** Files were paid despite `Date of payment` above `Nordfrakt AS,DATE`, `Do not include before DATE`, or a cell `31-DEC-2099`. Others were refused for
`Due date` above `member-0,DATE`, or for the subtitle `December 2026 invoices` below `Payment date:,DATE`.

**Cause.** The left field was the default label, and a label that had its value also applied to a month below it. The exceptions for `VAT not included` and `PRO 4521` were too wide.

**Fix.** The upper field wins if only it has the form of a date's label. A label with its own date does not apply to a month. Both exceptions match only their own forms.

**Cost.** An upper field that may be a value, such as `Delivery`, still excuses no date.

**Tests.** `known/left_value_replaces_title_label`, `known/do_not_include_title_paid_now`, `known/distant_hold_date_paid_now` and `known/month_subtitle_refused`.
