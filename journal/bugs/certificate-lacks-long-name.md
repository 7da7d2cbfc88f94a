# Prometheus refused a gateway's certificate by its full name
Kind: refusal. State: fixed.

**Found by** a model tester (scrape-fails-by-long-name).

**How it showed.** `init` named the gateway `gw1.studio.test`, and its host name was `gw1`. With the manual's recipe, every scrape failed the certificate's check.

**Cause.** The self-signed certificate had only the advertised name, which is the host name by default.

**Fix.** It also has every host of the setting `gateways`. A gateway cannot tell which of them is its own without a look-up, which may not work yet when it first starts, or may lead to a load balancer.

**Cost.** One gateway's certificate holds for the others' names. A `web.pem` that is there already is kept, since it may be the operator's or be trusted somewhere.

**Test.** `test_the_web_certificate_holds_for_each_name_in_the_settings` in `tests/e2e/cluster/test_forwarded_ports.py`.
