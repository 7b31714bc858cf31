# A repeat in NFD is rejected if decomposition exceeds a length limit

**Found by** a model that checked the API's answers.

**Symptom.** A payment with an `invoice` of 35 characters and one `ä` was saved. Its repeat in NFD got 400, which says that the id is unused.

**Cause.** The node applied the length limits to the form that arrived, although both forms are one request.

**Fix.** An id, a text or metadata that exceeds its limit is composed to NFC first. A first request that fits only with a character that NFC expands, such as U+0958, still cannot be repeated in another form.

**Tests.** `record/repro_repeat_in_another_normal_form_is_rejected.py`.
