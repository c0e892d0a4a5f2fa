---------------------------- MODULE Replacement ----------------------------
(***************************************************************************)
(* The replacement of a member of a running shard, as in                   *)
(* engine/src/replacement.rs. journal/member-replacement.md has the rules  *)
(* R1 to R7 and the argument for each abstraction.                         *)
(*                                                                         *)
(* Nodes 0 to 3 are the members of generation 0. In generation 1, node 4   *)
(* replaces node 3. In generation 2, node 5 replaces SecondOutgoing.       *)
(* A slot has one round of votes; Protocol.tla has the ballots. Slot 1     *)
(* holds an operator's command. A liar has no variables, and completes     *)
(* every quorum of which it is a member. Messages are never removed, which *)
(* covers loss, delay and reordering.                                      *)
(***************************************************************************)
EXTENDS Integers, FiniteSets

CONSTANTS
    GenerationMax, SecondOutgoing, SlotCount, Values,
    LiarSets,              \* The possible values of liars. Each has at most one member of each generation.
    AcknowledgementCount,  \* How many of the 4 former members the operator waits for.
    RestartCountMax,
    DiskFault,             \* What a restart can take back to an earlier version: "none", "checkpoints" or "descriptor" (both).
    HasCommand             \* FALSE disables SaveCommand and SignReset, which only NoLostCommand needs.

Generations == 0..GenerationMax
Nodes == 0..3 + GenerationMax
Slots == 1..SlotCount
Members(g) == CASE g = 0 -> 0..3 [] g = 1 -> {0, 1, 2, 4} [] g = 2 -> {0, 1, 2, 4, 5} \ {SecondOutgoing}
Index(r) == IF r < 4 THEN r ELSE IF r = 5 /\ SecondOutgoing < 4 THEN SecondOutgoing ELSE 3
FirstGeneration(r) == IF r < 4 THEN 0 ELSE r - 3
Incoming(g) == g + 3

VARIABLES
    liars,
    published,         \* The newest generation that the operator has signed.
    generation,        \* By node: that of its stored descriptor.
    joined,            \* The nodes that have started their replica of the shard.
    retained,          \* By node: each member that it has disconnected, with the last slot of which it may hold a vote.
    acknowledgements,  \* Each names a generation, and whether its sender had saved the command.
    fence,             \* By node: it casts no vote up to this slot.
    votes,             \* Each has its sender's generation, which determines the recipients.
    decisions,         \* The same for DECIDEDs, certificates and signed setpoints, without the sender.
    saved,             \* The nodes that have the command on their disks.
    reports,           \* Pairs of a node and the generation in which it told a client that it has saved the command.
    resetSigners,      \* The correct signers of a complete RESET whose state lacks the command.
    restartCount
membership == <<published, generation, joined, retained, acknowledgements>>
agreement == <<fence, votes, decisions>>
durability == <<saved, reports, resetSigners>>

Init ==
    /\ liars \in LiarSets
    /\ published = 0 /\ generation = [r \in Nodes |-> FirstGeneration(r)] /\ joined = Members(0) /\ acknowledgements = {}
    /\ retained = [r \in Nodes |-> {}] /\ fence = [r \in Nodes |-> 0] /\ votes = {} /\ decisions = {}
    /\ saved = {} /\ reports = {} /\ resetSigners = {} /\ restartCount = 0

Max(numbers) == CHOOSE x \in numbers : \A y \in numbers : x >= y
HasCount(count, members, nodes) == Cardinality(members \cap (nodes \cup liars)) >= count
Voters(messages, s, v) == {m.node : m \in {m \in messages : m.slot = s /\ m.value = v}}
IsRunning(r) == r \in joined \ liars /\ r \in Members(generation[r])

\* R1: a sender addresses no node that its generation has removed. It may repeat the message to a later member.
IsRecipient(r, m) == m.generation < FirstGeneration(r) \/ r \in Members(m.generation)

\* A vote names a period that is not in the future, so the slot after it opens below a fence that is set now.
\* Only SaveCommand distinguishes the fences from SlotCount on.
StartFence ==
    LET slot == 1 + Max({0} \cup {m.slot : m \in votes}) IN IF slot > SlotCount /\ ~HasCommand THEN SlotCount ELSE slot

------------------------------------------------------------------------------
\* Agreement

\* A DECIDED or a certificate of one correct replica suffices, because the liar is the second sender, or the voucher.
HasDecided(r, s) == s > 0 => \E m \in decisions : m.slot = s /\ IsRecipient(r, m)

\* Only the last slot has several values. Runs with a lower SlotCount cover the others.
Vote(r, s, v) ==
    /\ fence[r] < s /\ HasDecided(r, s - 1) /\ r \notin resetSigners
    /\ s < SlotCount => v = Max(Values)
    /\ ~\E m \in votes : m.node = r /\ m.slot = s
    /\ votes' = votes \cup {[node |-> r, slot |-> s, value |-> v, generation |-> generation[r]]}
    /\ UNCHANGED <<membership, fence, decisions, durability, restartCount>>

\* R1: the votes that a replica has stored stay, for the index of their sender. A liar may have voted in any open slot.
\* The model also keeps a correct member's later votes in those slots, which only adds behaviors.
CountedMembers(r, s) == Members(generation[r]) \cup {m.node : m \in {m \in retained[r] : s <= m.slot}}
HasQuorum(r, s, voters) == Cardinality({Index(n) : n \in CountedMembers(r, s) \cap (voters \cup liars)}) >= 3

\* Rule D. A lower generation has more recipients, so decisions keeps the lowest. No vote follows the last slot.
Decide(r, s, v) ==
    LET known == {m \in decisions : m.slot = s /\ m.value = v}
        g == IF s < SlotCount THEN generation[r] ELSE 0
    IN  /\ \A m \in known : g < m.generation
        /\ \/ HasQuorum(r, s, Voters({m \in votes : IsRecipient(r, m)}, s, v))
           \/ \E m \in known : IsRecipient(r, m)
        /\ decisions' = (decisions \ known) \cup {[slot |-> s, value |-> v, generation |-> g]}
        /\ UNCHANGED <<membership, fence, votes, durability, restartCount>>

------------------------------------------------------------------------------
\* Replacement

Remaining(g) == Members(g - 1) \cap Members(g)

\* With an AcknowledgementCount of 3, the operator has declared the outgoing member lost, perhaps falsely.
IsAcknowledged(g, messages) ==
    LET senders == {m.node : m \in {m \in messages : m.generation = g}}
    IN  HasCount(AcknowledgementCount, IF AcknowledgementCount = 3 THEN Remaining(g) ELSE Members(g - 1), senders)

\* R7: each member that stays has saved a certificate from after its change, and so has left the slots of the retained votes.
HasSettled(r, g) == r \in joined /\ generation[r] = g /\ \A m \in retained[r] : HasDecided(r, m.slot)
HasEnded(g) == g > 0 => IsAcknowledged(g, acknowledgements) /\ \A r \in Remaining(g + 1) \ liars : HasSettled(r, g)

PublishDescriptor ==
    /\ published < GenerationMax /\ HasEnded(published)
    /\ published' = published + 1
    /\ retained' = [r \in Nodes |-> IF r \in Remaining(published') /\ HasSettled(r, published) THEN {} ELSE retained[r]]
    /\ UNCHANGED <<generation, joined, acknowledgements, agreement, durability, restartCount>>

\* R1 and R2. A node may store a descriptor late or never, and may skip one. The outgoing member shows no certificate.
StoreDescriptor(r, g) ==
    /\ generation[r] < g /\ g <= published /\ r \in Members(generation[r])
    /\ generation' = [generation EXCEPT ![r] = g]
    /\ LET outgoing == IF HasCommand \/ r \notin Members(g) THEN {} ELSE Members(generation[r]) \ Members(g)
       IN  retained' = [retained EXCEPT ![r] = @ \cup {[node |-> n, slot |-> StartFence] : n \in outgoing}]
    /\ acknowledgements' = acknowledgements \cup
        {[node |-> r, generation |-> h, hasCommand |-> r \in saved \cap Members(h)] :
            h \in {h \in generation[r] + 1..g : r \in Members(h - 1)}}
    /\ UNCHANGED <<published, joined, agreement, durability, restartCount>>

\* R3: the operator admits the node once it has saved the newest certificate of the acknowledgements, and the liar's has the oldest.
Join(r) ==
    LET g == FirstGeneration(r) IN
    /\ r \notin joined /\ g <= published /\ IsAcknowledged(g, acknowledgements)
    /\ joined' = joined \cup {r}
    /\ fence' = [fence EXCEPT ![r] = StartFence]
    /\ saved' = IF IsAcknowledged(g, {m \in acknowledgements : ~m.hasCommand}) THEN saved ELSE saved \cup {r}
    /\ UNCHANGED <<published, generation, retained, acknowledgements, votes, decisions, reports, resetSigners, restartCount>>

\* The outgoing member can restart too.
Restart(r) ==
    /\ restartCount < RestartCountMax /\ r \in joined
    /\ restartCount' = restartCount + 1
    /\ fence' = [fence EXCEPT ![r] = StartFence]
    /\ saved' = IF DiskFault = "none" THEN saved ELSE saved \ {r}
    /\ \E g \in IF DiskFault = "descriptor" THEN FirstGeneration(r)..generation[r] ELSE {generation[r]} :
        generation' = [generation EXCEPT ![r] = g]
    /\ retained' = [retained EXCEPT ![r] = {}]
    /\ UNCHANGED <<published, joined, acknowledgements, votes, decisions, reports, resetSigners>>

------------------------------------------------------------------------------
\* Commands

\* R5: an incoming member reports to a client only once it has passed its fence.
SaveCommand(r) ==
    /\ HasCommand /\ HasDecided(r, 1) /\ r \notin resetSigners
    /\ r \notin Members(0) => HasDecided(r, fence[r])
    /\ saved' = saved \cup {r} /\ reports' = reports \cup {<<r, generation[r]>>}
    /\ UNCHANGED <<membership, agreement, resetSigners, restartCount>>

\* R4: a replica takes a peer's RESET only if its own members have signed it. The incoming one may be handed any, but not
\* once the next replacement has started.
IsAcceptable(g) ==
    g < published => \/ g + 1 = published /\ Incoming(published) \notin joined
                     \/ \E r \in Remaining(g + 1) \ liars : generation[r] <= g

\* The signers are members of g, but may run any generation. Each signs any state that is not older than its disk's.
\* The signatures name one period, so they are one action. The liar can reveal the RESET at any later time.
SignReset(g) ==
    /\ HasCommand /\ resetSigners = {} /\ IsAcceptable(g)
    /\ \E signers \in SUBSET {r \in Members(g) \ saved : IsRunning(r)} :
        Cardinality(signers \cup (liars \cap Members(g))) = 3 /\ resetSigners' = signers
    /\ UNCHANGED <<membership, agreement, saved, reports, restartCount>>

Next ==
    /\ UNCHANGED liars
    /\ \/ PublishDescriptor
       \/ \E g \in 0..published : SignReset(g)
       \/ \E r \in Nodes \ liars :
           \/ Join(r) \/ Restart(r)
           \/ \E g \in Generations : StoreDescriptor(r, g)
           \/ IsRunning(r) /\ (SaveCommand(r) \/ \E s \in Slots, v \in Values : Vote(r, s, v) \/ Decide(r, s, v))

------------------------------------------------------------------------------
\* Invariants

Agreement == \A m, other \in decisions : m.slot = other.slot => m.value = other.value

\* The condition under which a replacement is a restart of one index, so that Protocol.tla covers its ballots.
NoSecondVote ==
    \A m, other \in votes :
        m.slot = other.slot /\ Index(m.node) = Index(other.node) => m = other \/ \E r \in liars : Index(r) = Index(m.node)

\* R6: an actuator node counts the keys of one generation, which may be any that the operator has signed.
ActuatorKeys(g) == Members(g)

\* With 2 final votes, of which any correct member may give one for a decided value, or with 3 early votes. An early
\* vote names the generation in which it is sent, which can be later than that of its commit.
IsApplicable(s, v) ==
    \/ \E m \in decisions : m.slot = s /\ m.value = v
    \/ \E g \in 0..published :
        HasCount(2, ActuatorKeys(g), {}) \/ HasCount(3, ActuatorKeys(g), Voters({m \in votes : m.generation <= g}, s, v))

OneAppliedValue == \A s \in Slots : Cardinality({v \in Values : IsApplicable(s, v)}) <= 1

\* R5: a client counts the reports of one generation.
IsConfirmed == \E g \in 0..published : HasCount(3, Members(g), {r \in Nodes : <<r, g>> \in reports})

NoLostCommand == IsConfirmed => resetSigners = {}

\* These two must be violated, or the bounds are too low for the last incoming member to matter.
NoIncomingVote == \A m \in votes : m.node # Incoming(GenerationMax)
NoIncomingReport == <<Incoming(GenerationMax), GenerationMax>> \notin reports
==============================================================================
