# CO4: A validator that starts an epoch behind costs a view

State: open

**Who found it.** The tester of the core. No fix has been tried; what follows is that report.

- **Class.** Other broken promise (time; small).
- **Promise.** "A leader that is down or starting costs no view" (CHANGELOG.md:71, N17).
- **Trigger.** One of four is down for 20 s, and one epoch ends meanwhile.
- **Seen.** A view of the others fails while it catches up: 3 of 3 runs.
- **Control.** Without the change of epoch none fails: 2 of 2.
- **Cause.** One that is one epoch behind counts as attending (`consensus/src/steps/mod.rs:435`). But the beats by which it declines are dropped, being of another epoch (`replica.rs:267`). So it gets no deputy.
- **Fix.** Take a declining beat from an earlier epoch as "away".

**Test.** [`co4_starter_costs_a_view.py`](../../tests/known-bugs/co4_starter_costs_a_view.py), which is expected to fail.
