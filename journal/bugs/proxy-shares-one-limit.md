# Behind a proxy, one script with an expired token got everybody 429
Kind: security. State: fixed.

**Found by** a model tester (proxy-shares-one-limit).

**How it showed.** With the packaged `nginx.conf`, one machine polled 200 times a second. All others got 429 for the web page and for `/health`.

**Cause.** All requests with no good token spent one allowance for each address, which was the proxy's.

**Fix.** `/health` has no limit. Refusals and the page's files have allowances of their own. A proxy on the gateway's machine names the caller in `X-Real-IP`, as the packaged settings now do.

**Cost.** A program on the gateway's machine can claim any address.

**A proxy on another machine** was not believed, so a quiet caller behind it still got 429 for 44 of 80 requests. A setting for trusted proxies would have left the default wrong.
Any machine may now name its callers, and all that it names share five callers' allowance. A caller that is over its own limit spends none of that.
So a machine with no token can have 1,000 requests a second answered in place of 200, and five busy callers behind one such proxy still crowd out the rest. Callers with a token have their own limits.

**Test.** `test_one_caller_behind_a_proxy_does_not_spend_the_others_allowance` in `tests/e2e/cluster/test_http_connections.py`, its like in `test_forwarded_ports.py`, and `AllowancesTest`.
