# Correct files needed a profile, and the table expected that

**Found by** a model that reviewed the changed tests.

**Symptom.** Fourteen files that earlier scenarios required to be paid were refused: past dates in five languages, two titles below a row of labels, and two periods whose start has no year.
`1250.5000`, `.50` and the currency `€` were refused too. The test of a shifted row had become a case that expected the wrong amount.

**Cause.** The parsers lacked those forms.

**Fix.** They read them, and the table expects payment again. An amount that may continue a list of invoices is refused after a plural label or a close number.
What remains is a row such as `Invoice 87,500,1250`, which an ordinary file has too. It is an expected failure again.

**Cost.** An integer amount with leading zeros is refused, because fixed-width exports mean cents by it.

**Tests.** The tables `past_localized_date_refused`, `left_value_replaces_title_label`, `title_period_read_as_date` and `shifted_row_looks_clean`.
