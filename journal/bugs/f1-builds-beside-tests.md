# F1: a build replaced the lab while CI's scenarios ran from it

State: fixed

**How it showed.** The scenario `upgrade` failed with "cannot start a validator: No such file or directory" if it started during
Maven's build.

**Cause.** Maven builds the release binaries with other features than `.ci/binaries` did, and so linked the lab anew. The lab
starts each validator from its own file.

**Fix.** `.ci/binaries` makes every build that a test makes again, and the scenarios run from copies. `.ci/run` fails if anything
was compiled while validators ran. A run of CI on 150b927 had failed among the scenarios, and its output did not say where. We ran
that commit's scenarios 222 times on six busy cores, with no build beside them, and none failed. So this race is the likely cause,
but not a proven one.

**Tests.** The last lines of `.ci/run`.

**Cost.** One more release build in CI.
