# Counting presses

An operator could not see that F8 was slow or refused: only the tester and the room's log were told. Only the uplink knows both the wait and the answer.

| Option | Judgement |
|---|---|
| Scrape each uplink | Not built. Rooms are short-lived, and many are behind firewalls |
| Count on recorders | Not built. One recorder's refusal is not the press's, and none sees the whole wait |
| Totals in the room's report | Chosen. It already reaches every gateway, outlives the uplink's crash, and adds no call to F8's path |

A sum over live rooms would fall when a room ends, and would miss a room that lives between two scrapes. So a gateway adds the growth between a session's reports
to counters of its own. It skips a recorder's full listing, or each restart would count weeks of old refusals and page someone.
The price is that presses reported during its outage are missing from its counters. The other gateways have them.

The first test counted no refusal at all. A refusal is quick, so a short room's last two reports reached a recorder in one batch, with the same last step,
and it passed on the older. It now reads those that tie, and takes the higher number.

The reason for a refusal is no label. A series that first appears with the value 1 has no increase, so the first refusal of each kind would raise no alert.
