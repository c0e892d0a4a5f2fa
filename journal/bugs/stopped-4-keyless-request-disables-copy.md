# A request without a key disabled the copy of a removed site's data

- **Found by:** An independent test of 9714d959.
- **How it showed:** One `archive` request while the spares restarted made the later `apply` copy nothing.
- **Cause:** The request needed no key, each replica chose the spares that it could reach, and it kept the result for the whole generation.
- **Fix:** The operator signs the order, with the spares and a nonce. A result counts only for that order, and the copy fails unless all named spares but one answer.
- **Test:** `a_request_without_a_key_starts_no_copy_and_prevents_none`.
- **Cost:** The request has another format. A repeated `apply` compares the data again.
