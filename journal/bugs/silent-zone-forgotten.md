# A mark can be acknowledged in one zone, once the other has been silent for an hour
Kind: loss. State: fixed.

**Found by** a model, reading the manual.

**How it showed.** The manual admitted it. Losing that zone before repair would lose the mark.

**Cause.** Gateways forgot silent recorders after an hour, recorders followed, and a room's machine kept its list of zones for an
hour.

**Fix.** A gateway no longer forgets by time the recorders of a zone that is needed as the second. A machine keeps a list of
several zones until a server that knows them all gives another. `status` says that marks need two zones, and how to give one up.

**Cost.** With one of two zones dead, presses wait until it is back, or each of its recorders is given up.

**Test.** `TwoZones.OneThatIsSilentStaysUntilItIsGivenUp` in `src/gateway/membership_test.cpp`.
