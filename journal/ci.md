# CI in sixteen minutes

**The problem.** A run took 28 minutes on 32 cores, and most of that was one `pytest` that waited.

**The decision.** Everything is compiled first. Then the Rust tests, the faults and the product's tests run side by side, each on cores of its own, and `pytest` has several processes. No test was dropped.
A clean run of 19e02f8 took **15 min 54 s** on 32 Xeon cores, with the old network and about 150 more Python tests than before.

| Stage | Cores | Seconds | Bound by |
|---|---|---|---|
| Compiling, lints and seeds | all | 399 | Processor time: about 170 core-minutes, and four release builds in a row |
| Rust's tests | 12 | **554** | Cargo runs one test program at a time. `clocks` takes 152 s, since its tests share a process's clock |
| Scenarios, crash points and the short check from outside | 10 | 291 | Waiting |
| Python, Java and the old network | 10 | 364 | Waiting. `pytest` takes 275 s with seven processes, and 402 s with four on six cores |

`.ci/quick` took 3 min 44 s on six cores, after a change to one file of `node`.

The next gain is to give each test of `clocks` a process of its own, which should save about 110 s.

## What was tried

| Change | Result |
|---|---|
| `pytest` by file | Not run: two files would each bound the stage. Only tests that share a fixture stay together, so the two worlds of `test_proven_reads.py` and the runbooks spread out |
| `pytest` by single tests, with stealing | Not run: the order within a shared network would differ from run to run |
| The seeds beside the later release builds | They take about 100 s, and now end before those builds do |
| Lower priority for the other compilers | The first release build went from 201 to 133 s, and the stage from 447 to 363 and 399 s, in single runs |
| Equal features for the product with and without the lab, to save a release build | **Failed.** Cargo still builds `tallyrun` alone differently. We did not find out why |

That build matters for more than its 80 s. The README's `cargo run` puts it in the place of the file that other tests are starting, as in [F1](bugs/f1-builds-beside-tests.md). So the README's test runs after them.

`pg_virtualenv` picks a port well before it listens, so each `pytest` process now claims one for it.

## Later changes

The tests of `clocks` had grown to 301 s, taking turns with one clock. Each now runs in a process of its own, and Rust's tests went from 971 s to 658 s, in single runs. We did not try `cargo nextest`, since the gate must run the README's command, which needs only Rust and a C compiler.

By 0.5.0 a run took 23.4 to 25 minutes. It had three waits:

| The wait | Seconds | What replaced it |
|---|---|---|
| A fourth release build, for the README's `cargo run` | 168, at the end of the longest chain | **Nothing: the attempt failed.** Naming both programs by `--bin` gives the same features as `cargo run`, and the same `--unit-graph`. But 79 units were still compiled again, with another hash of their profile. We guess that the lab changes which of them need object code beside their bitcode |
| The faults' ten cores stood idle while `pytest` went on | 320 | Seven more processes of `pytest` wait for that stage to end, and then take its cores. Each core has as many processes as before |
| The open bugs' scripts ran alone, after all else | 51 | They follow the faults, on those cores |

Giving `pytest` more processes on its own cores, or running two of Rust's test programs at once, would have been simpler. Both give real validators less of a core, which is how [tests have failed by chance](bugs/f4-tests-that-failed-by-chance.md).

The one run since then shared its machine with other compilers, so it shows no gain: 1,050 s for compiling, and then 553 s for the faults, 768 s for `pytest` and 841 s for Rust's tests. Those now take longest.
The model checker's five tests took 112 s of that on at most five cores, and could run beside `cluster` and `state`, which start no validators.

## On eight cores

CI's machine shrank from 32 cores to 8, with the same limit of 90 minutes. No test was dropped, and no limit changed.

| Stage, on all eight | Seconds | Cores busy |
|---|---|---|
| The faults | 544 | 40 to 80% |
| The product, in five processes | 789 | About 70% |
| Rust's tests | 712 | |

Compiling, the lints and the seeds had not ended after 41 minutes, while other compilers had perhaps a quarter of the machine. With the tests that would have been too near the limit.
The stages that start validators cannot overlap, since each leaves too little idle. So a small machine compiles without link-time optimization and without line numbers, and its five builds run side by side, as on a large one.
The price is that it does not test the very binary that ships. Halving each build's jobs to save memory was a mistake: all five took 5 GiB, and the last then left half of the cores idle.

Two tests failed by chance, and [both were races in the tests](bugs/f13-two-races-in-tests.md).
