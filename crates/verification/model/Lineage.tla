------------------------------ MODULE Lineage ------------------------------
(***************************************************************************)
(* Which certificate starts an epoch after a power loss, as in the section *)
(* "Abandoned epochs" of crates/protocol/README.md.                        *)
(*                                                                         *)
(* Only the 3 correct replicas have disks. The fourth offers any           *)
(* certificate that has existed, and signs anything, which covers a        *)
(* correct replica with an abandoned or an old state. The abandoned epoch  *)
(* can have any number, even that of another, so the model needs no        *)
(* clocks. A replica may sign any credible certificate, which covers every *)
(* order of the offers.                                                    *)
(***************************************************************************)
EXTENDS Integers, Sequences, FiniteSets, TLC

\* A state has the receipts of its last ReceiptCount commands.
CONSTANTS Replicas, EpochMax, CommandCountMax, ReceiptCount

Symmetry == Permutations(Replicas)

VARIABLES
    running,       \* The newest certificate of the epoch that started last. A certificate has an epoch and its commands.
    certificates,
    disk,          \* By replica.
    confirmed,     \* The commands that a client has confirmed.
    commandCount,
    hasAbandoned

Init ==
    /\ running = [epoch |-> 1, commands |-> <<>>] /\ certificates = {running}
    /\ disk = [r \in Replicas |-> running] /\ confirmed = {} /\ commandCount = 0 /\ hasAbandoned = FALSE

Range(sequence) == {sequence[i] : i \in DOMAIN sequence}
IsNewer(a, b) == a.epoch > b.epoch \/ (a.epoch = b.epoch /\ Len(a.commands) > Len(b.commands))

\* What a replica can prove from two certificates.
Continues(later, earlier) ==
    /\ Len(later.commands) - Len(earlier.commands) \in 0..ReceiptCount
    /\ SubSeq(later.commands, 1, Len(earlier.commands)) = earlier.commands

\* The fourth replica is the witness of any certificate that a correct peer offers or proposes.
IsCredible(r, c) ==
    \/ Continues(c, disk[r])
    \/ \E p \in Replicas \ {r} : IsNewer(disk[p], disk[r]) /\ Continues(c, disk[p])

MaySign(r, c) == c = disk[r] \/ (IsNewer(c, disk[r]) /\ IsCredible(r, c))

Start(c) == running' = c /\ certificates' = certificates \cup {c}

AcceptCommand ==
    /\ commandCount < CommandCountMax /\ commandCount' = commandCount + 1
    /\ Start([running EXCEPT !.commands = Append(@, commandCount')])
    /\ UNCHANGED <<disk, confirmed, hasAbandoned>>

\* A client needs 3 reports of one epoch, which the fourth replica completes.
Savers(r) == {p \in Replicas \ {r} : disk[p].epoch = running.epoch}

Save(r) ==
    /\ disk' = [disk EXCEPT ![r] = running]
    /\ confirmed' = confirmed \cup UNION {Range(running.commands) \cap Range(disk[p].commands) : p \in Savers(r)}
    /\ UNCHANGED <<running, certificates, commandCount, hasAbandoned>>

\* The timeline has passed the saved periods of the signers, and the certificate.
StartEpoch(signers, c, epoch) ==
    /\ epoch > running.epoch /\ epoch > c.epoch /\ \A r \in signers : MaySign(r, c)
    /\ Start([c EXCEPT !.epoch = epoch]) /\ UNCHANGED <<disk, confirmed, commandCount, hasAbandoned>>

\* A history that has left the present one at c, or has nothing in common with it. Its commands are 0.
Abandon(c, epoch, count) ==
    /\ ~hasAbandoned /\ hasAbandoned' = TRUE
    /\ certificates' = certificates \cup {[epoch |-> epoch, commands |-> c.commands \o [i \in 1..count |-> 0]]}
    /\ UNCHANGED <<running, disk, confirmed, commandCount>>

Next ==
    \/ AcceptCommand
    \/ \E r \in Replicas : Save(r)
    \/ \E c \in certificates, epoch \in 2..EpochMax :
        \/ \E r \in Replicas : StartEpoch(Replicas \ {r}, c, epoch)
        \/ \E count \in 0..ReceiptCount + 1 : Abandon(c, epoch, count)

NoLostCommand == confirmed \subseteq Range(running.commands)
=============================================================================
