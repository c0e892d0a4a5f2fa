# A refused trip took effect after a power loss

- **Found by:** the seeded test of the tracker, at seed 242, before the change was released.
- **Symptom:** a trip with a key that the replicas learned late was `refused`, and a liar's replay then tripped the loop.
- **Cause:** another trip had put it in conflict, which counted as final. A power loss undid that trip, and a trip's signature outlasts its epoch.
- **Fix:** after a conflict, a trip is signed again or `unconfirmed`, but never `refused`.
- **Test:** `every_outcome_holds_through_power_losses_replays_and_concurrent_requests`. Its 6,000 first seeds passed once; it runs 300.
- **Cost:** none.
