# A command in force was reported as refused after a change of the operator's key

An independent test of dispatch found it. The responses to the first submission were lost, the key was replaced, and
the second submission failed its signature check.

**Cause.** A replica forgot its acceptances with the key, and `dispatch` took an invalid signature as final.

**Fix.** Acceptances outlast the key. A restart still loses them, so `dispatch` reports an invalid signature after a
lost response as not confirmed.

**Test.** `a_command_whose_responses_are_lost_while_the_operator_key_is_replaced_is_confirmed`,
`an_invalid_signature_is_no_final_refusal_after_a_lost_response`.

**Cost.** With a wrong key and lost responses, the outcome is "not confirmed" instead of "refused".
