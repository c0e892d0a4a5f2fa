------------------------------ MODULE Protocol ------------------------------
(***************************************************************************)
(* The safety rules of crates/protocol/README.md for one loop with one     *)
(* source: agreement on the slots of one epoch, restarts, and one attempt  *)
(* at a new epoch. A state of the controller is the sequence of its inputs.*)
(*                                                                         *)
(* Only the 3 correct replicas have variables. The liar sends everybody    *)
(* whatever completes a quorum, so "3 replicas" reads "2 correct ones",    *)
(* and "2 replicas" reads "a correct one". It always claims a restart.     *)
(* Sent messages are never removed, and a rule may use any of them, which  *)
(* covers loss, delay and reordering.                                      *)
(***************************************************************************)
EXTENDS Integers, Sequences, FiniteSets, TLC

CONSTANTS Replicas, Frames, Absent, Forged, SlotCount, BallotMax, RestartCountMax, MayDeadlock

Slots == 1..SlotCount
Ballots == 0..BallotMax
\* The source may send each replica another of its frames. Only the liar has Forged.
TrueValues == Frames \cup {Absent}
Values == TrueValues \cup {Forged}
States == UNION {[1..length -> Values] : length \in 0..SlotCount}
Symmetry == Permutations(Replicas) \cup Permutations(Frames)

VARIABLES
    log,        \* By replica: its decided values.
    certified,  \* By replica: the state on its disk, as of its last restart or RESET.
    fence,      \* By replica: a restart has made it forget its votes up to this slot.
    prepares,   \* Votes. An observation is a prepare in ballot 0.
    commits,
    statuses,
    decisions,  \* The pairs of a slot and a value that some replica has decided.
    resets      \* By replica: every state that it could sign when it signed a RESET.
variables == <<log, certified, fence, prepares, commits, statuses, decisions, resets>>

Init ==
    /\ log = [r \in Replicas |-> <<>>]
    /\ certified = log
    /\ fence = [r \in Replicas |-> 0]
    /\ resets = [r \in Replicas |-> {}]
    /\ prepares = {} /\ commits = {} /\ statuses = {} /\ decisions = {}

Max(numbers) == CHOOSE x \in numbers : \A y \in numbers : x >= y
Prefixes(state) == {SubSeq(state, 1, length) : length \in 0..Len(state)}
Vote(r, s, b, v) == [replica |-> r, slot |-> s, ballot |-> b, value |-> v]
Sent(messages, r, s) == {m \in messages : m.replica = r /\ m.slot = s}
Remembered(messages, r, s) == IF fence[r] < s THEN Sent(messages, r, s) ELSE {}
Last(votes) == {m \in votes : \A other \in votes : other.ballot <= m.ballot}
HasVoted(votes, r, s, b) == \E m \in Remembered(votes, r, s) : m.ballot = b
HasQuorum(votes, s, b, v) == Cardinality({r \in Replicas : Vote(r, s, b, v) \in votes}) >= 2
Supports(votes, b, v) == \E m \in votes : m.value = v /\ m.ballot >= b
OpenSlot(r) == Len(log[r]) + 1
Ballot(r, s) == Max({0} \cup {m.ballot : m \in Remembered(statuses, r, s)})
MayVote(r, s) == fence[r] < s /\ s <= OpenSlot(r) /\ resets[r] = {}
Restarted == {r \in Replicas : fence[r] > 0}

------------------------------------------------------------------------------
\* Agreement

\* The correct statuses of a vector, to which the liar adds the one that suits it.
IsChoice(s, b, v) ==
    LET vector == {m \in statuses : m.slot = s /\ m.ballot = b}
        Has2(Test(_)) == Cardinality({m \in vector : Test(m)}) >= 2
    IN  \/ /\ Has2(LAMBDA m : m.commit = {})
           /\ v = Absent \/ \E m \in vector : Vote(m.replica, s, 0, v) \in m.prepares
        \/ \E c \in 0..b - 1 :
           /\ \E m \in vector : Supports(m.prepares, c, v)
           /\ Has2(LAMBDA m : \A x \in m.commit : x.ballot < c \/ (x.ballot = c /\ x.value = v))
        \/ b = 1 /\ HasQuorum(prepares, s, 0, v)

\* Rules O and V.
Prepare(r, s, v) ==
    /\ ~HasVoted(prepares, r, s, Ballot(r, s))
    /\ IF Ballot(r, s) = 0 THEN v \in Frames \/ <<s, v>> \in decisions ELSE IsChoice(s, Ballot(r, s), v)
    /\ prepares' = prepares \cup {Vote(r, s, Ballot(r, s), v)}
    /\ UNCHANGED <<log, certified, fence, commits, statuses, decisions, resets>>

\* Rule S.
SendStatus(r, s, b) ==
    /\ b > Ballot(r, s) /\ HasVoted(prepares, r, s, 0)
    /\ statuses' = statuses \cup {[replica |-> r, slot |-> s, ballot |-> b,
                                   prepares |-> Remembered(prepares, r, s),
                                   commit |-> Last(Remembered(commits, r, s))]}
    /\ UNCHANGED <<log, certified, fence, prepares, commits, decisions, resets>>

\* Rule C.
Commit(r, s, v) ==
    /\ ~HasVoted(commits, r, s, Ballot(r, s))
    /\ HasQuorum(prepares, s, Ballot(r, s), v)
    /\ commits' = commits \cup {Vote(r, s, Ballot(r, s), v)}
    /\ UNCHANGED <<log, certified, fence, prepares, statuses, decisions, resets>>

\* Rule D. It also stands for the installation of a certificate.
IsDecidable(s, v) == <<s, v>> \in decisions \/ \E b \in Ballots : HasQuorum(commits, s, b, v)
Decide(r, v) ==
    /\ IsDecidable(OpenSlot(r), v)
    /\ log' = [log EXCEPT ![r] = Append(@, v)]
    /\ decisions' = decisions \cup {<<OpenSlot(r), v>>}
    /\ UNCHANGED <<certified, fence, prepares, commits, statuses, resets>>

\* The clock puts the fence above every slot that has opened. A replica may restart repeatedly.
\* Its disk may hold any decided state, except one that it learned after it signed a RESET.
Restart(r) ==
    /\ Cardinality(Restarted \cup {r}) <= RestartCountMax
    /\ \E state \in Prefixes(IF resets[r] = {} THEN log[r] ELSE certified[r]) :
        log' = [log EXCEPT ![r] = state] /\ certified' = [certified EXCEPT ![r] = state]
    /\ fence' = [fence EXCEPT ![r] = 1 + Max({0} \cup {d[1] : d \in decisions})]
    /\ UNCHANGED <<prepares, commits, statuses, decisions, resets>>

------------------------------------------------------------------------------
\* New epochs

\* The liar's word counts only beside a correct replica's claim of a restart.
IsLiarTrusted == Restarted # {}

\* Rule N. An attempt can leave out any peer, so each credible commit can be the highest.
CarriedStates(r) ==
    LET s == OpenSlot(r)
        own == Last(Remembered(commits, r, s))
        b == Max({0} \cup {m.ballot + 1 : m \in own})
        IsCredible(v) ==
            \/ <<s, v>> \in decisions \/ \E p \in Replicas : Supports(Sent(prepares, p, s), b, v)
            \/ \E p \in Replicas \ {r} : Supports(Sent(commits, p, s), b, v)
            \/ IsLiarTrusted /\ v \in TrueValues /\ s \in Slots
        carried == {v \in Values : IsCredible(v)} \cup {m.value : m \in own}
    IN  {Append(log[r], v) : v \in carried} \cup (IF own = {} THEN {log[r]} ELSE {})

\* Rule L. Of a correct peer's proposal it assumes only the first slot that r lacks, so the report may be outdated.
LaterStates(r) ==
    LET s == OpenSlot(r)
        IsComputed(state) == \A i \in DOMAIN state : IF i < s THEN state[i] = log[r][i] ELSE state[i] \in TrueValues
        IsProposed(state) == IsLiarTrusted \/ <<s, state[s]>> \in decisions
    IN  {state \in States : Len(state) >= s /\ IsComputed(state) /\ IsProposed(state)}

Proposals(r) == CarriedStates(r) \cup LaterStates(r)

\* True if r can propose state with a base of at least s. Rule L needs a voucher and the proposing peer for it, and one can be the liar.
HasBase(r, state, s) ==
    LET IsVouched == \A i \in 1..s : <<i, state[i]>> \in decisions
        IsClaimed(p) == state \in CarriedStates(p) /\ Len(log[p]) > Len(log[r]) /\ s <= Len(log[p])
    IN  \/ s <= Len(log[r])
        \/ state \in LaterStates(r) /\ s <= Len(state) /\ (IsVouched \/ \E p \in Replicas : IsClaimed(p))

\* The states of the certificates from own on. One signer of each is correct.
CertifiedStates(own) == {state \in States : Len(state) >= Len(own) /\ \A s \in DOMAIN state : <<s, state[s]>> \in decisions}

\* A replica that has forgotten its votes also signs what 2 peers propose, if their bases reach its certificate own.
FollowedStates(own) ==
    UNION {{state \in Proposals(p) : state = own \/ HasBase(p, state, Len(own))} : p \in Replicas}
        \cup (IF MayDeadlock THEN CertifiedStates(own) ELSE {})

\* So does one without a commit in its open slot, if their bases reach its last decided slot. The code requires more,
\* because of false certificates, which this model lacks.
SignableStates(r) ==
    Proposals(r) \cup (IF Remembered(commits, r, OpenSlot(r)) = {} THEN FollowedStates(log[r]) ELSE {})

SignReset(r) ==
    /\ resets[r] = {}
    /\ IF fence[r] >= OpenSlot(r)
       THEN resets' = [resets EXCEPT ![r] = FollowedStates(certified[r])] /\ UNCHANGED certified
       ELSE resets' = [resets EXCEPT ![r] = SignableStates(r)] /\ certified' = [certified EXCEPT ![r] = log[r]]
    /\ UNCHANGED <<log, fence, prepares, commits, statuses, decisions>>

\* Rule Y, without its timeout. It also covers an attempt in which fewer than 2 replicas remember their votes.
EndDeadlock(r) ==
    /\ MayDeadlock /\ resets[r] = {} /\ fence[r] < OpenSlot(r)
    /\ \E own \in Prefixes(log[r]) :
        /\ Len(own) >= Len(certified[r])
        /\ certified' = [certified EXCEPT ![r] = own]
        /\ resets' = [resets EXCEPT ![r] = Proposals(r) \cup FollowedStates(own)]
    /\ UNCHANGED <<log, fence, prepares, commits, statuses, decisions>>

Next == \E r \in Replicas :
    \/ \E s \in Slots :
        /\ MayVote(r, s)
        /\ \/ \E v \in Values : Prepare(r, s, v) \/ Commit(r, s, v)
           \/ \E b \in Ballots : SendStatus(r, s, b)
    \/ \E v \in Values : Decide(r, v)
    \/ Restart(r)
    \/ SignReset(r)
    \/ EndDeadlock(r)

------------------------------------------------------------------------------
\* Invariants

NewEpochs == UNION {resets[pair[1]] \cap resets[pair[2]] : pair \in {p \in Replicas \X Replicas : p[1] # p[2]}}

Agreement == \A s \in Slots : Cardinality({v \in Values : IsDecidable(s, v)}) <= 1

NoForgedValue ==
    /\ \A s \in Slots : ~IsDecidable(s, Forged)
    /\ \A state \in NewEpochs : \A s \in DOMAIN state : state[s] # Forged

\* The liar is the only fault. It can act as a restarted replica does, so this covers one restart without a liar too.
NoLostSlot ==
    Restarted = {} => \A state \in NewEpochs, s \in Slots, v \in Values : IsDecidable(s, v) => s <= Len(state) /\ state[s] = v

\* A command is confirmed once 2 correct replicas have saved it, and one of them signs any new epoch.
NoLostCertificate == \A r \in Replicas : \A state \in NewEpochs \cap resets[r] : certified[r] \in Prefixes(state)
==============================================================================
