# A liar blocked its own replacement, and so every change

- **Found by:** An independent test of cd37a280.
- **How it showed:** The replacement waited for the liar, and `--lost` was refused because it answered. A lying spare refused its removal.
- **Cause:** The guard against a false `--lost` took any answer for a cooperating replica.
- **Fix:** `--lost` is accepted once the replicas' file has the replica as leaving, and it does not run that generation or a replacement awaits its acknowledgement.
  [The model](../member-replacement.md) shows that 3 acknowledgements are safe beside one liar. The objection of a removed spare is overruled like that of a leaving member.
- **Test:** `a_replica_that_refuses_every_change_can_be_replaced_while_it_answers`. The spare has no test.
- **Cost:** A false `--lost` is no longer refused in those two states. Until its replacement a liar still refuses other changes, because nothing tells that from the refusal of a correct
  replica, which would use up the fault limit if it were overruled. A liar that looks cooperative only to this guard must be stopped.
