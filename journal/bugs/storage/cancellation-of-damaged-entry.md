# Cancelling an id with a damaged history entry stopped the node

A model that tested the fixes of cancellations found it. A client that repeated the call kept a one-node member down most of the time.

A repeated cancellation reads the payment, to store its hash, and that read treated damage as a fault of the node. Now only the call fails, with 503.

Test: `known/cancellation_of_damaged_entry_stops_node`.
