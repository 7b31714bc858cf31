# Clearing the date hid the statements

**Found by** a model that tested the refusal of two-digit years.

**How it showed.** After a user cleared "Up to day" with Backspace, an error replaced both lists for good.

**Cause.** Only the first Backspace fires `change`, and the input is invalid at that moment.

**Fix.** A date without a value means no filter. **Cost.** None.

**Tests.** The scenario `known/console_cleared_date_hides_statements`.
