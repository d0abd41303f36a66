# Examining the manual

**The problem.** The manual went from 105,000 words to under 60,000. Its writers could not tell what a newcomer would now miss.

**The method.** Two exams of 20 questions each asked what a broker, an operator and a maintainer need to know. The questions came from the old pages.
Each was answered from the new manual by a reader that was new to the project. The readers, and the writers of the questions, were language models.

| Exam | What it showed | What changed |
|---|---|---|
| First | Four answers lacked a fact, or had to infer it. | The manual now says why health must not trigger a restart, how to find why two genesis hashes differ, that BLS is a stand-in in the simulator, and which decisions need no epoch. |
| Second, with new questions | All 20 answers were right. Five took an inference or a page outside `docs/`, and the reader named five sentences as hard to parse. | Those five facts now stand where the reader first looked, and the sentences are rewritten. No third exam has checked that. |

**What else found faults.** Two comparisons of the old pages with the new found what the exams did not. The first listed 68 facts that were lost or had become false, most of them exceptions and conditions that a shorter sentence had dropped.
The second found about 20 more, all of them small.

**What failed.** Shortening sentences saves few words, and makes the ones that readers stumble over. One of the five was a sentence that had been rewritten for clarity already.
