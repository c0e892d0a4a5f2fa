# Interrupting a second commissioning erased the valid record

**Found by.** An independent test of cd37a280.

**How it showed.** After SIGINT both device nodes exited with 2.

**Cause.** Each failure counted as a disproof.

**Fix.** Only the error `Disproof` removes a proof: a wrong sign, scale or revert timer. The command says so.

**Test.** `test_only_a_disproof_removes_an_earlier_proof`.

**Cost.** None.
