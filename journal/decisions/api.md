# The node API and payment runs

## Problem

The API shares one thread with the protocol, and a member's own systems are not all well behaved. A
reporting job must not be able to delay payments or exhaust memory, and no retry may pay twice.

## Limits

A connection limit alone does not bound memory: 2,048 connections times an 8 MiB body is 16 GiB. So
large requests reserve from a 64 MiB budget before they allocate, and a response keeps its reservation
until the client has read it. Three things were wrong in the first sketch:

- Charging a bulk request by its bytes. A 20 KB array of `1,` is 10,000 rows, each with its own error
  document. Rows are charged by count, and error texts are truncated.
- One budget for everything. 26 long polls with `limit=10000` would have stopped bulk payments. Reads
  have their own.
- Releasing a long poll's reservation when its client disconnects. The core keeps the call until its
  `wait` ends, so a read token could have filled the core's call table. A task now holds the reservation
  until the core answers.

`axum::serve` has no connection limit, header timeout or write timeout, so the accept loop drives hyper
directly. It discards input for 2 s after the last response, because a client that is still sending an
oversize body would otherwise get a connection reset instead of the 413.

Errors name their field through `serde_path_to_error`, which allocates for every key. A body is parsed
with it only after the plain parse has failed.

A request that is authenticated, parsed and rejected before the core costs the node 15.2, 16.3 and
16.6 µs of CPU, system calls included (three runs of 20,000 on one connection, release build, AMD EPYC,
load average 150 on 32 cores). At 3,000 single payments/s that is 5% of a core, so it was not tuned.

## What the checks found

- The `url` crate drops tabs and line breaks from a path segment instead of encoding them, so the client
  looked up, and would have cancelled, a payment with a different id. It now encodes segments itself.
  URL parsers also remove `.` and `..`, which are therefore not valid ids.
- Schemathesis 4.32 found no 5xx and no response that violates the document. It found four places where
  the document said less than the server enforces: the syntax of `wait`, the syntax of amounts, unknown
  fields in a bulk request, and `GET /v1/payments/bulk`. `scripts/schemathesis.toml` lists the rejections
  that a schema cannot express.

## Payment runs

A file must have an `id` column. Deriving ids from a hash of the file would pay every row again after
one row is corrected; deriving them from each row's contents would silently skip next month's identical
rent. Neither failure is visible to the treasurer, whereas a missing column is.

Amounts are read in any locale, cell by cell, when the text has one meaning. Inferring the locale from
the rest of the column would settle `1,250`, but a hand-edited cell need not follow its column, and a
wrong guess is a factor of 1,000. Exponents are refused, because a spreadsheet saves the rounded digits
that it displays.

A run sends 4,000 rows at a time and polls by resubmitting them, so resuming is the same code as
starting. 100,000 rows were saved in 7.2, 7.5 and 10.3 s, and sending the last file again took 1.9 s
(four members on ten nodes, release build, the same machine at load average 85).
