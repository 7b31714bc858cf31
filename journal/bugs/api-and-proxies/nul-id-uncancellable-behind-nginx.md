# A payment whose id had U+0000 could not be cancelled behind nginx

**Found by** a model that tested the clients and the shipped proxies.

**How it showed.** The API queued a payment whose id was padded with U+0000. nginx answered its cancellation with 400.

**Cause.** nginx rejects `%00` in a path, and `is_path_safe` allowed that character.

**Fix.** A new id with U+0000 is invalid. A retry of an existing one still returns its payment.

**Cost.** A client that pads ids with U+0000 must trim them. An existing payment with such an id is cancelled directly on a node.

**Test.** `known/nul_id_uncancellable_behind_nginx`.
