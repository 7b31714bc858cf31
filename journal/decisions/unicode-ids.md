# Ids in several Unicode forms

A payment file that was saved once in NFD and once in NFC was paid twice, because ids were compared as bytes.

| Option | Problem |
|---|---|
| Normalize at the HTTP layer | Clients get back another id than they sent, and a stored NFD id can no longer be named |
| Key the id index by NFC | Every node must rebuild it before it pays (88 s at 20 million payments), and of two stored spellings one hides the other |
| Resolve the spelling when a request arrives | Chosen |

The leader looks for the exact bytes first. If they are unused, it looks for an equivalent spelling, and puts that into the request. All later code
still compares bytes. Only an id that is not in NFC gets a second index key. An ASCII id skips all this unless it has `K`, `;` or a backtick, the three
ASCII characters that have an equivalent; a test checks that over all code points.

An index that version 0.1.0 built lacks the second key. We first tried the NFC and NFD spellings directly instead. That missed an old id in neither
form, such as one with the Ångström sign, and an upgraded devnet paid it again. The first start now scans the index's id keys once, and adds the
missing keys in one table. That reads no history and rewrites no table. It holds about 100 bytes of memory for each old id that is not in NFC.

Compatibility forms, such as full-width letters, remain different ids: treating `m²` as `m2` would silently drop a real payment. They match in
searches and in the check for a repeated invoice, where a person decides.

The search index keys on the coarsest form: folded, with only letters and digits. Keys could already collide, so one index serves exact and loose
searches. Lowercasing was wrong for Greek, where a final sigma depends on what follows, and for `ß`. Standard case folding still left `İZMİR`
unequal to `izmir`, so both Turkish forms of `i` are folded too.
