# SR6: In an overload of `settle`s, a light party is refused first

State: fixed

**Who found it.** The tester of overload.

**How it showed.** While a venue's `settle`s of 1,000 legs overloaded execution, a member with a 300th of that work was told that it had its share for 37 of 90, 38 of 93 and 45 of 90 envelopes.

**Cause.** Execution's window was shared by the number of transactions, and a `settle` counted as one.

**Fix.** A transaction counts by the time that the protocol's table of work gives it, in payments. That covers motions and new credentials too, which counting legs would not. An envelope's bytes and signatures still do not count there.

**Test.** `a_settle_weighs_on_execution_by_its_legs`.

**Cost.** None under a load of one kind, since the window goes by ratios.
