# `status` discarded all reports within the controller's limits

- **Found by:** an independent test of cd37a280.
- **Symptom:** with 1,024 loops and 128 changed parameters, each replica's report had 9.4 MB, and the client allowed 6.3 MB.
- **Cause:** every response could have 2 KiB for each loop, and a report lists each loop's changed parameters.
- **Fix:** the allowance belongs to the request, and that of a report is 32 KiB. The client allocates only as the bytes arrive.
- **Tests:** `a_report_has_room_for_every_parameter_of_every_loop`.
- **Cost:** a faulty replica can send a report of that size.
