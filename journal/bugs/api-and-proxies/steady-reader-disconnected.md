# A slow but steady reader was cut off

**Found by** a model that tested the product's surroundings.

**How it showed.** A client that read a statement at 30 KB/s was disconnected after 4.2 MB.

**Cause.** The write timeout measures one pending write, and Linux reports a socket writable only once a third of its buffer is free.

**Fix.** HTTP sockets have `TCP_NOTSENT_LOWAT` of 64 KiB.

**Cost.** More wake-ups for a large response; not measured.

**Tests.** The scenario `outside/steady_reader_disconnected`.
