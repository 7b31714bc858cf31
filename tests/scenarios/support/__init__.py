"""The clusters, proxies, clients and checkers that the scenarios share."""
