# A stream reader skipped payments after a failover

A model that tested with outside software found it. A reader of `?after=latest` reconnected while its member had no leader, and got an
`error` frame without an `id`. By the HTML standard, each connection's id buffer starts empty, and every frame copies it to the last event
id. So the next connection had no `Last-Event-ID`, and started at the end of the feed.

That frame now repeats the request's cursor, and an empty `Last-Event-ID` counts as absent. The reply that the shipped nginx settings give
while no node runs had the same fault. It now ends no frame, and its `retry` field still applies. The fix costs nothing.

Test: the scenario `outside/stream_error_frame_resets_position`.
