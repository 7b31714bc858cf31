# Ids such as `46012.1` took hundreds of lookups each

**Found by** a model that tested the [fix of timestamp ids](timestamp-id-paid-twice.md), which caused it.

**How it showed.** A dry run of 2,000 rows sent 556,640 lookups.

**Cause.** Such an id may be a serial number with a time of day, and each spelling of that time was looked up.

**Fix.** [One search for each payee](truncated-timestamp-id-paid-twice.md) replaces those lookups, at the cost stated there. Ignoring short fractions
would pay `46405.5`, which is noon, twice.

**Test.** `known/dotted_ids_slow_check`.
