# Smaller faults of the console

**Found by** a model that tested the console.

**Symptom.** On a phone the tab "Statements" was cut off, and Refund opened with its amount out of view. Large amounts wrapped inside a group of digits. Five statements displaced a deposit from the account events.
`inv 4711` found nothing as a part of a number. Chromium's `Europe/Kiev` is missing from systems without the former zone names.

**Cause.** The tabs scrolled, the form kept the previous page's scroll position, and amounts could wrap anywhere. All notices shared five places. Parts were compared with their punctuation.

**Fix.** The tabs wrap, the form scrolls to the top, and amounts wrap after a comma. Only the newest statement is listed. A loose search ignores the punctuation of a part of an invoice. The console sends current zone names.
A checkbox that covered its label did not reproduce. "Queue until funded" copies a typed id into the invoice on purpose, so that later checks find it.

**Tests.** `phone.test.js` and `activity.test.js` in `console/test`.
