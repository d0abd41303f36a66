# Stricter rules for bulk files that must not pay twice

## The problem

Four kinds of row were sent although they did not say what their author meant: [R71](bugs/r71-empty-cash.md), [R72](bugs/r72-point-between-thousands.md),
[R73](bugs/r73-file-cut-off.md) and [R75](bugs/r75-half-a-linked-group.md). Refusing them is easy. But every refusal tells its user to change the file, and a journal
belongs to a file's exact bytes. Whoever mends a half-sent file is refused again, gives it a new name, and pays its first half twice.

## Which rules apply

| Option | Verdict |
|---|---|
| The new rules for all files | Pays twice, as above |
| A version of the rules in the journal, with `--rows` and `--total` beside it | Works, but changes a stored format, and each version's reader must be kept |
| **The new rules only refuse, and only a file without a journal** | Chosen. A file that has begun has passed the rules of its day, and its hash shows that it is the same file. So it goes on with or without the totals, and the journal is as it was |

That holds only while no rule changes what a row means. So `rows.rs` reads, and `doubts.rs` and `linked.rs` refuse. A reader that takes more forms of file can keep both, provided that it reads today's forms as today.

## The order of the checks

The rows used to be parsed before the journal was looked at. With stricter rules that order pays twice in two ways:

- A symbolic link to a paid file would be refused for a row. An editor that mends it can put a new file in the link's place, which has no journal.
- A begun file that somebody has edited would be refused for its next doubtful row, as if it were new.

So the journal comes first. A file that is refused still gets none, so that the mended one can take its name. Wrong totals for a file that has begun exit with 6, and say not to replace it.

## The last line

| Option | Verdict |
|---|---|
| Always want a line end | Refuses the files of many ordinary programs |
| A last row with totals | Changes every file, and spreadsheets sort it into the middle |
| **Refuse where the last cell could go on, and take totals as options** | Chosen |

The first idea was that either option vouches. But a cut inside the last amount leaves the number of rows right, so `--rows` alone does not. And a cut inside the last row's account or asset leaves both right, so nothing vouches for an id.
`--total` adds the numbers as they are written, whatever their assets, as the control sum of an ISO 20022 payment file does. A spreadsheet can compute that without knowing any asset's decimals.
