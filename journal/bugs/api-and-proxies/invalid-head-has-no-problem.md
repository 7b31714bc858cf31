# An invalid or oversized HTTP head got an error without a body

**Found by** a model that tested the API.

**How it showed.** A request with oversized headers got an empty 431, and one with a space in its path an empty 400. Neither had a request id or a log line.

**Cause.** hyper writes these responses itself, without calling the service, and has no setting for them.

**Fix.** A wrapper of the stream recognizes that write, which no response of the API resembles, and the server sends a problem with the same status instead. It then discards the rest
of the request, as after any other error. Raising hyper's limit and checking in a middleware would only have moved the empty response to a larger size.

**Cost.** One comparison per write. If hyper changes that response, or writes it together with the end of a pipelined one, the client gets it unchanged. The scenario notices the former.

**Tests.** The scenario `known/invalid_head_has_no_problem`.
