# A ticket that was given again could be the next to expire
Kind: promise. State: fixed.

**Found by** a model tester.

**How it showed.** In a room with over 4,096 clients, the second newest ticket was refused.

**Cause.** A client that asked again kept its old place in the ring.

**Fix.** A new client replaces the one that asked longest ago.

**Cost.** Eight more bytes of shared memory for each ticket.

**Test.** `ClientKeys.ATicketThatIsGivenAgainCountsAsNew`.
