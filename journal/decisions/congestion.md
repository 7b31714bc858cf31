# The collapse on a congested site

## The question for many machines

The simulator reproduces the collapse without any failover. It has no real TCP, and its members have no followers that could take over. So two
questions need 100 machines, which is the smallest number at which a machine has the measured share of the traffic: does rotating the relays end the
collapse on real links too, and do the probes of a sibling's machine cause failovers there?
