------------------------------ MODULE Timeline ------------------------------
(***************************************************************************)
(* When a replica moves its timeline by more than a boot can explain, as   *)
(* in crates/protocol/README.md. A move past the true time would end timed *)
(* commands early.                                                         *)
(*                                                                         *)
(* Only the 3 correct replicas have variables. The fourth is down, or it   *)
(* lies and gives whatever answer completes a quorum. A fresh answer is    *)
(* its sender's present state. A rule may use any subset of the answers,   *)
(* at any time, which covers loss and every waiting period.                *)
(***************************************************************************)
EXTENDS Integers, FiniteSets

\* HasActuator: the actuator nodes keep running, and so does a correct replica. Both answer a replica that has booted before it acts.
CONSTANTS Replicas, HasLiar, HasActuator, BootCountMax

\* 0 is the true time, and -1 the lowest time that the saved period allows.
Offsets == -1..1

VARIABLES
    offset,     \* By replica: that of its timeline.
    clock,      \* By replica: that of its wall clock at its last boot.
    tentative,  \* Sets of replicas.
    resumed,    \* Tentative, with the offset from before a restart without a boot, or that of the actuator nodes.
    booted
variables == <<offset, clock, tentative, resumed, booted>>

Init == offset = [r \in Replicas |-> 0] /\ clock = offset /\ tentative = {} /\ resumed = {} /\ booted = {}

Established == Replicas \ tentative
\* The answer of an earlier liar is not fresh.
FalseAnswerCount == IF HasLiar THEN 1 ELSE 0
HasTwoAnswers(r, senders) == Cardinality(senders \ {r}) + FalseAnswerCount >= 2

Boot(r, t) ==
    /\ Cardinality(booted \cup {r}) <= BootCountMax
    /\ offset' = [offset EXCEPT ![r] = IF HasActuator THEN 0 ELSE t] /\ clock' = [clock EXCEPT ![r] = t]
    /\ tentative' = tentative \cup {r} /\ booted' = booted \cup {r}
    /\ resumed' = IF HasActuator THEN resumed \cup {r} ELSE resumed \ {r}

\* Beside a liar, a restart is no better than a boot with a correct clock.
Restart(r) ==
    /\ ~HasLiar /\ r \in Established
    /\ tentative' = tentative \cup {r} /\ resumed' = resumed \cup {r}
    /\ UNCHANGED <<offset, clock, booted>>

\* A resumed replica prevails only over wall clocks.
IsContradicted(r) == \E p \in Established \cup resumed : offset[p] # offset[r]
NeedsEstablishedPeers(r) == r \in Established \/ (r \in resumed /\ ~IsContradicted(r))

MayFollowPair(r, t) ==
    LET senders == IF ~NeedsEstablishedPeers(r) THEN Replicas ELSE Established
    IN  \/ t > offset[r] /\ HasTwoAnswers(r, {p \in senders : offset[p] >= t})
        \/ /\ t < offset[r] /\ HasTwoAnswers(r, {p \in Replicas : offset[p] <= t})
           /\ r \notin resumed \/ r \in booted \/ HasLiar \/ \E p \in Established \cup resumed : offset[p] <= t

\* The wall clock may have been corrected since the boot.
MayFollowSinglePeer(r, t) ==
    /\ r \in tentative \ resumed
    /\ \/ t > offset[r] /\ (clock[r] < 0 \/ t \in {0, clock[r]}) /\ (HasLiar \/ \E p \in Replicas : offset[p] = t)
       \/ t < offset[r] /\ (HasLiar \/ \E p \in Established \cup resumed : offset[p] = t)

Move(r, t) ==
    /\ MayFollowPair(r, t) \/ MayFollowSinglePeer(r, t)
    /\ offset' = [offset EXCEPT ![r] = t] /\ resumed' = resumed \ {r}
    /\ UNCHANGED <<clock, tentative, booted>>

Establish(r) ==
    /\ HasTwoAnswers(r, {p \in Replicas : offset[p] = offset[r]})
    /\ tentative' = tentative \ {r} /\ resumed' = resumed \ {r}
    /\ UNCHANGED <<offset, clock, booted>>

Next == \E r \in Replicas : Establish(r) \/ Restart(r) \/ \E t \in Offsets : Boot(r, t) \/ Move(r, t)

NeverAhead == \A r \in Established : offset[r] <= 0
NeverMoved == \A r \in Established : offset[r] = 0
==============================================================================
