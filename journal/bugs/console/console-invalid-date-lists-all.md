# A day that does not exist listed all statements

**Found by** a model that tested the fixes of the queue, of payment files and of the console.

**How it showed.** With 06/31/2020 in "Up to day", the page listed later statements without an error.

**Cause.** Such a field has an empty `value`, which the [previous fix](console-cleared-date.md) took for no filter.

**Fix.** An invalid field shows the error. Because no `change` event separates it from an empty field, the lists also reload on `keyup` and `blur` if `badInput` has changed.

**Cost.** The error also shows while a date is incomplete.

**Tests.** `known/console_invalid_date_lists_all`.
