# A request that had timed out reverted the balance alert

**Found by** a model that tested the known limits.

**Symptom.** A client timed out on a paused follower, repeated its call on the leader and then set another level. The follower resumed and restored the first.

**Cause.** The leader applied every change of the alert, however long it had been under way.

**Fix.** A node reads the alert's version from the leader, asks the kernel whether the client has closed the connection, and otherwise sends the change with that version.
The leader rejects any other, and the node starts again. A later call of a client that has closed the connection thus always wins: it either changes the version, or precedes the read.
A request whose connection stays open is still in progress, and only a version from the client could order it.

**What failed.** Two earlier fixes left it to hyper to drop the handler of a closed connection. The first failed in round 6. The second slept for 1 ms after the read, on the
assumption that a timer fires only after a poll of the sockets. The API's runtime has several threads, though. One can return from `epoll_wait` before the close, lose its core, and then fire a timer that
another has registered since. hyper also does not read the socket while it holds a part of a pipelined request.

The scenario then failed once in CI, and its output was lost. It held in 2,160 rounds on an overloaded machine, and so did 3,388 rounds with a pause in the first 400 µs of the call. With `strace` delaying the return of
`epoll_wait` by 60 ms on the follower's API threads and by 5 ms on its protocol thread, the alert was reverted in 61 of 356 rounds, and with `poll(POLLRDHUP)` in 0 of 365.
The scenario could also fail with an exception, if its last read met a change of the leader. It now repeats its calls as a client does.

**Cost.** One more call to the leader and one system call for each change.

**Tests.** `alert_is_changed_only_while_the_connection_is_open` in `kupari-node/tests/http`, which is deterministic. The scenario `known/delayed_request_reverts_alert`, also with `--remove`.
