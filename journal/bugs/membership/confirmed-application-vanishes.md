# A confirmed application vanished

**Found by** models that tested the contract and membership.

**How it showed.** The issuer's confirmation and every approval succeeded, but no account opened. That happened if two open applications shared a name or a key,
if a departed firm applied again, and if a member took the applicant's endorsement key in a replacement of its own.

**Cause.** Names and keys were compared only with accounts. The admission noticed the conflict, and returned without an error.

**Fix.** An open application reserves its name and its keys against other applications and against replacements. The record of a closed account is no repeat.
A vote for an application that cannot be admitted is rejected.

**Cost.** A firm that wants to change its terms waits until its open application has lapsed, or takes another name and key.

**Tests.** `membership/application_confirmed_but_never_open`, `contract/one_member_vetoes_an_admission`, `name_and_keys_are_confirmed_and_admitted_once`,
`replacement_cannot_take_the_key_of_an_open_application`.
