# `kupari member init` refused every network that 0.1.0 had founded

**Found by** a model that tested the operator's tools.

**How it showed.** A firm that joined such a network was told to write `node.toml` by hand.

**Cause.** The command required the issuer's signature, which a genesis file with `format_version` 1 cannot have.

**Fix.** It warns that the signature is missing. As for any network, it then asks whether the issuer states this network id.

**Cost.** None: a node accepts the same file.

**Tests.** `operator/member_init_refuses_upgraded_network`.
