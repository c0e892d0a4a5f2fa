# The Python actuator node sent feedback after a crash, and SIGHUP ended it with the valve open

An independent test of the connectors found both.

**Cause.** It sent feedback for every miss, against `docs/wire-format.md`, and handled only SIGTERM.

**Fix.** A loop sends no feedback before its first application. SIGHUP outputs the safe values before the exit, as SIGTERM does.

**Tests.** `test_the_python_actuator_sends_no_feedback_before_its_first_application`, and the test of its safe stop with both signals. **Cost.** None.
