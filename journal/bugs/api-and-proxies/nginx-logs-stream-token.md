# nginx logged a stream's token, and no alert fired without any node

**Found by** a model that compared the code with the documentation of what it uses.

**Symptom.** A failed stream wrote `access_token` into nginx's error log. With service discovery, `KupariCannotPay` stayed silent once every pod was gone.

**Cause.** An error entry has the whole request line. The alert needed an `up` series.

**Fix.** The stream's locations log only critical errors. The alert also fires if that series is absent.

**Cost.** A stream's failures are only in the access log.

**Tests.** The scenario `review/nginx_logs_stream_token`, and `scripts/alerts.test.yml`.
