------------------------------ MODULE Timeline ------------------------------
(***************************************************************************)
(* The timeline of one shard and the time of one loop, as in the sections  *)
(* "Timeline" and "Loop time" of crates/protocol/README.md.                *)
(*                                                                         *)
(* One unit stands for a period and for any duration over 1 s, so every    *)
(* move is a large one. Only the correct replicas have variables. The liar *)
(* gives whatever answer, vote or offer completes a quorum. A rule may use *)
(* any subset of the answers at any time, which covers loss and every      *)
(* waiting period. The moves include more than the code allows.            *)
(***************************************************************************)
EXTENDS Integers, FiniteSets, TLC

\* A replica in Running never boots, and its answers reach every replica that has lost its disk.
\* With HasFalseTimes, offers and operators can be wrong, which is past the assumption on clocks.
CONSTANTS Replicas, Running, HasLiar, HasFalseTimes, DiskLossCountMax, TimeMax, None

\* A clock or a timeline minus real time.
Errors == -2..1
SourceErrors == IF HasFalseTimes THEN Errors ELSE {0}
Symmetry == Permutations(Replicas \ Running)

VARIABLES
    now,           \* Real UTC.
    offset,        \* By replica: its timeline minus real time.
    fence,         \* By replica: it casts no vote in a slot whose previous period is below this.
    unused,        \* By replica: its log and its disk exclude the periods below this.
    tentative,     \* Sets of replicas.
    blank,         \* Tentative, with neither a stored timeline nor a synchronized clock.
    unverified,
    signers,       \* Their present processes have signed the present epoch.
    holders,       \* They have the last slot, in memory or on their disks.
    erased,        \* They have lost a disk. It stays empty if DiskLossCountMax sets no limit.
    loop,          \* The replicated state after the last decided slot.
    setting,       \* The last time that an operator has signed.
    highest,       \* The highest period or epoch number so far.
    isRepeated
replicaVariables == <<offset, fence, unused, tentative, blank, unverified, signers, holders, erased>>
loopVariables == <<loop, highest, isRepeated>>

Init ==
    /\ now = 0 /\ highest = 0 /\ isRepeated = FALSE /\ setting = None
    /\ offset = [r \in Replicas |-> 0] /\ fence = offset /\ unused = [r \in Replicas |-> 1]
    /\ tentative = {} /\ blank = {} /\ erased = {}
    /\ unverified = {} /\ signers = {} /\ holders = Replicas
    \* tick is the real time of the step, which no replica knows.
    /\ loop = [epoch |-> -1, period |-> 0, offset |-> 0, lowerBound |-> 0, tick |-> 0, isRewound |-> FALSE]

Max(a, b) == IF a > b THEN a ELSE b
Time(r) == now + offset[r]
Established == Replicas \ tentative
LiarCount == IF HasLiar THEN 1 ELSE 0
IsQuorum(replicas) == Cardinality(replicas) + LiarCount >= 3

Tick == now < TimeMax /\ now' = now + 1 /\ UNCHANGED <<replicaVariables, loopVariables, setting>>

------------------------------------------------------------------------------
\* The timeline

\* A kernel that reports a bounded error has no error of a unit.
Boot(r, error, isSynchronized, losesDisk) ==
    /\ r \notin Running
    /\ isSynchronized => error = 0
    /\ erased' = IF losesDisk /\ DiskLossCountMax < 3 THEN erased \cup {r} ELSE erased
    /\ Cardinality(erased') <= DiskLossCountMax
    /\ unused' = [unused EXCEPT ![r] = IF losesDisk THEN -2 ELSE @]
    /\ offset' = [offset EXCEPT ![r] = Max(error, unused'[r] - now)]
    /\ offset'[r] \in Errors
    /\ blank' = IF unused'[r] = -2 /\ ~isSynchronized THEN blank \cup {r} ELSE blank \ {r}
    /\ tentative' = tentative \cup {r}
    /\ unverified' = unverified \cup {r} /\ signers' = signers \ {r}
    /\ holders' = IF losesDisk THEN holders \ {r} ELSE holders
    /\ fence' = [fence EXCEPT ![r] = 0]
    /\ UNCHANGED <<now, loopVariables, setting>>

\* The start rule: beside a stored timeline, a blank replica counts only at the time of one.
Counts(p) == p \in blank /\ Running # {} => \E q \in Replicas \ blank : offset[q] = offset[p]
HasTwoAnswers(r, senders) == Cardinality({p \in senders \ {r} : Counts(p)}) + LiarCount >= 2

MayFollowPair(r, t) ==
    \/ t > offset[r] /\ HasTwoAnswers(r, {p \in Replicas : offset[p] >= t})
    \/ t < offset[r] /\ HasTwoAnswers(r, {p \in Replicas : offset[p] <= t})

MayFollowSinglePeer(r, t) == r \in tentative /\ (HasLiar \/ \E p \in Replicas \ blank : offset[p] = t)

Move(r, t) ==
    /\ t # offset[r] /\ now + t + 1 >= unused[r]
    /\ MayFollowPair(r, t) \/ MayFollowSinglePeer(r, t)
    /\ offset' = [offset EXCEPT ![r] = t]
    /\ fence' = [fence EXCEPT ![r] = IF r \in tentative THEN @ ELSE Max(now + t + 1, unused[r])]
    /\ unverified' = IF t < offset[r] THEN unverified \cup {r} ELSE unverified
    /\ UNCHANGED <<now, unused, tentative, blank, signers, holders, erased, loopVariables, setting>>

\* A tentative replica renews its fence in every period.
Establish(r) ==
    /\ r \in tentative /\ Counts(r) /\ HasTwoAnswers(r, {p \in Replicas : offset[p] = offset[r]})
    /\ tentative' = tentative \ {r} /\ blank' = blank \ {r}
    /\ fence' = [fence EXCEPT ![r] = Time(r) + 1]
    /\ UNCHANGED <<now, offset, unused, unverified, signers, holders, erased, loopVariables, setting>>

Verify(r) ==
    /\ r \in unverified \ tentative
    /\ LET reached == {p \in Replicas : offset[p] <= offset[r]}
       IN  reached = Replicas \/ HasTwoAnswers(r, reached \ unverified)
    /\ unverified' = unverified \ {r}
    /\ fence' = [fence EXCEPT ![r] = IF r \in signers THEN @ ELSE Max(@, Time(r) + 1)]
    /\ UNCHANGED <<now, offset, unused, tentative, blank, signers, holders, erased, loopVariables, setting>>

------------------------------------------------------------------------------
\* The loop

UseNumber(replicas, number) ==
    /\ \A r \in replicas : number >= unused[r]
    /\ unused' = [r \in Replicas |-> IF r \in replicas THEN number + 1 ELSE unused[r]]
    /\ isRepeated' = (isRepeated \/ number <= highest) /\ highest' = Max(highest, number)
    /\ holders' = replicas
    /\ UNCHANGED <<now, offset, tentative, blank, unverified, erased, setting>>

\* The state may be an older one, which only has a lower bound that is lower. A signer needs no later slot to vote.
StartEpoch(replicas, number) ==
    /\ \A r \in replicas : Time(r) = number /\ fence[r] <= number
    /\ loop' = [loop EXCEPT !.epoch = number, !.period = number]
    /\ fence' = [r \in Replicas |-> IF r \in replicas THEN number ELSE fence[r]]
    /\ signers' = replicas /\ UseNumber(replicas, number)

\* Rule O takes no period that lies over 1 s back.
IsRecent(r, period) == period = Time(r)
IsVoting(r) == r \in Established /\ fence[r] <= loop.period /\ (r \in unverified => r \in signers)

\* The operator's client reads the epoch, and then one timeline from 3 replicas.
SignTime(replicas, t) ==
    /\ \A r \in replicas : offset[r] = t
    /\ \E error \in SourceErrors : setting' = [epoch |-> loop.epoch, offset |-> error - t]
    /\ loop.period # loop.epoch /\ UNCHANGED <<now, replicaVariables, loopVariables>>

KeptOffset == IF loop.period = loop.epoch THEN None ELSE loop.offset

\* An offer needs 2 replicas, of which one is correct and has a synchronized clock.
OfferedOffsets(voters) ==
    {error - offset[r] : error \in SourceErrors, r \in voters}
        \cup (IF setting # None /\ setting.epoch = loop.epoch THEN {setting.offset} ELSE {})

\* The loop has timed commands, so a missing offset takes no time below the lower bound.
IsConsistent(period, new) == KeptOffset = None => period + new > loop.lowerBound

Decide(voters, period) ==
    /\ period > loop.period /\ holders # {} /\ \A r \in voters : IsVoting(r) /\ IsRecent(r, period)
    /\ \E new \in {KeptOffset} \cup {o \in OfferedOffsets(voters) : IsConsistent(period, o)} :
        LET lowerBound == IF new = None THEN loop.lowerBound + 1 ELSE period + new
        IN  loop' = [loop EXCEPT !.period = period, !.offset = new, !.tick = now, !.lowerBound = lowerBound,
                                 !.isRewound = (KeptOffset \in {None, new} /\ lowerBound <= loop.lowerBound)]
    /\ UseNumber(voters, period) /\ UNCHANGED <<fence, signers>>

Next ==
    \/ Tick
    \/ \E r \in Replicas :
        \/ Establish(r) \/ Verify(r)
        \/ \E t \in Errors : Move(r, t) \/ \E isSynchronized, losesDisk \in BOOLEAN : Boot(r, t, isSynchronized, losesDisk)
    \/ \E replicas \in SUBSET Established :
        /\ IsQuorum(replicas)
        /\ \/ \E number \in -2..TimeMax + 1 : StartEpoch(replicas, number) \/ Decide(replicas, number)
           \/ \E t \in Errors : SignTime(replicas, t)

------------------------------------------------------------------------------
\* Invariants

IsInForce(start, expiry) == start <= loop.lowerBound /\ loop.offset # None /\ loop.lowerBound < expiry
HasPassed(time) == time <= loop.lowerBound

\* A timed command is in force only within its real time, and is replaced by its fallback only after that.
RealTime == \A start, expiry \in -2..TimeMax + 2 :
    /\ IsInForce(start, expiry) => start <= loop.tick /\ loop.tick < expiry
    /\ HasPassed(expiry) => expiry <= loop.tick

\* Whatever the clocks show, only the correction of a present offset takes the loop's time back. So no boot revives a command.
NoRevivedCommand == ~loop.isRewound

\* With right clocks, the check of consistency refuses nothing in a step that is later than the last one.
NoRefusedTime == now > loop.tick => \A r \in Replicas : IsConsistent(Time(r), -offset[r])

NoRepeatedNumber == ~isRepeated
==============================================================================
