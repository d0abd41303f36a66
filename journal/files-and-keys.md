# Files and keys

## The problem

A trial with files as spreadsheets save them found ordinary forms refused: semicolons, `TRUE`, another case, offsets and bare dates. Only the first bad row was shown, mostly without its column.
The opening balances had a reader of their own. A bulk file was held in memory three times over. Only Java could use an HSM.

## The reader

The `csv` crate still splits the cells. Its `serde` layer went, since it names the column only for the built-in types. Cells are now asked for by name.

| Question | Options | Chosen |
|---|---|---|
| A separator at the end of a row | Always skip it; or only if all rows have it | The second. `12,50,` before an empty `reference` looks just like a trailing comma, and would pay 12. Among commas, a row that is wider than the header is also refused if digits follow a whole amount |
| A decimal comma | Refuse it; or take it among semicolons and tabs | Take it, since a spreadsheet that writes semicolons also writes those. With exactly three digits after it, either sign is refused there |
| A time without a zone | UTC; or refuse | Refuse. A spreadsheet's times are local |
| `--ignore` of a column that has a meaning | Allow; or refuse | Refuse. The journal knows a file by its bytes, so no option may change what they mean |
| Balances in another form | Teach the validators' reader; or copy them into the plain form | The copy. Validators of all releases must agree on what that file says |

## Streaming

Every row is checked before the first is sent, so a file is needed twice. Reading it twice would let somebody change it in between. So a run copies it to a nameless file, hashes that, and checks it into a second one, of encoded entries.

Two million transfers (71 MB), on a devnet that shares four cores with the command, one run each:

| | First run | Run again | Memory |
|---|---|---|---|
| Before | 33.1 s | 7.7 s | 492 MB |
| Streamed | 33.7 s | 9.8 s | 42 MB |

## A file's present state

Asking for each instruction's end would be a request for each row, and one that has not ended gives no answer. So a run follows the member's notices from the height of the file's first row, which it finds by a search back from the newest.
`--again` adds a round to the journal, whose rows are those that failed in the round before. It names only [those that it leaves out](bugs/r104-again-out-of-order.md), and a row's fate takes one cursor for each round.

## The token

A call to a PKCS#11 library cannot be cancelled. A thread for each call would pile up behind a token that hangs, and a helper process would need a second binary in the wheel and the jar. So each key has one thread and a bounded queue.
