# CL55: a governor whose home was cut off opened a twin motion

State: fixed

**Who found it.** The tester of the clients.

**How it showed.** The home had been cut off for 5 s. Its list lacked the motion, and the same proposal committed through a standby as a second one.

**Cause.** The guard took one validator's list, which counts as fresh for 60 s.

**Fix.** It first asks a quorum for the present height, and takes no list from below it.

**Cost.** Where no quorum can be reached, a proposal takes 3 s longer, and goes by the highest height that anybody has proven.

**Test.** `a_twin_motion_is_refused_although_the_first_validator_has_just_been_cut_off`.
