# R23: `--draft` could replace a draft

State: fixed

**How it showed.** Of several runs that began together, two both succeeded, with different drafts in one file.

**Cause.** The command tested whether the file existed, and then renamed its own onto it.

**Fix.** It links a finished file into place, which fails if the name is taken. Every writer has a partial file of its own, and the folder is synced.

**Tests.** `a_draft_never_takes_a_name_that_is_taken`, which failed before, and `of_many_who_create_one_file_at_once_one_succeeds_and_its_bytes_stay`.

**Cost.** Drafts need a file system with hard links. A command that is killed while it writes can leave a file that ends in `.partial`.

**Review.** By reading: the link fails for every writer but one, and no path renames onto a new draft.
