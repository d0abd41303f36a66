# R65: A link to a bulk file that had been paid was paid again

State: fixed

**How it showed.** `tallyrun submit day.csv`, and then `tallyrun submit today.csv`, which was a link to it. The second began a journal of its own.

**Cause.** The journal is found by the name that is given.

**Fix.** No journal is begun for a symbolic link, or for a file with several hard links. Following the link would have been worse: once its target had moved, the same command would have found no journal.
A linked folder has the same journal, and works as before. A copy or a renamed file cannot be told from the same payments ordered again, and the guide says so.

Java's outbox is not affected: through a link to its folder it finds the same envelopes and the same lock. A draft holds its envelope, which settles once under any name.

**Test.** `a_link_to_a_file_does_not_pay_its_rows_again`, which failed before.

**Cost.** Whoever submits new files through links must give the file itself, or a copy.

**Review.** By reading, we found no further name under which a file is paid again, beyond the copy and the renaming that the guide names. A new file that a backup has hard-linked is refused, and a copy of it goes through.
