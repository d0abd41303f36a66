# Reading in Python and Java

In release 0.4.1 Python's `follow` reached 30,000 transactions a second, which is less than the network makes, and its `notices` 9,000 endings. Java's follower was as slow. The aims are 100,000 and 30,000.

## Python

The Rust client had already verified each page, so the time went into making objects.

| Cost | Change |
|---|---|
| Each integer was read by a loop in Python, and each variant looked up by hashing a union of thirty types. | The codec still derives a description from the type hints, but Rust walks it. Writing stays in Python. |
| Each followed envelope was checked as if it were about to be signed. | Only its content is decoded. |
| For each transaction, the follower asked whether the block's signers had retired. | It compares a stamp, and asks only when that has changed. |
| The blocking client crossed between threads for each transaction. | It takes a page at a time. |

We did not measure these singly. We considered generating Python source for each type, which needs no Rust but would leave the loops in Python. Building the objects without their constructors would be faster still, but skips the checks of any class that has some.

The Python verifier still shares no code with the validator, since the reader knows none of the protocol's types.

## Java

A piece of a block went to Rust as hexadecimal JSON, and came back through a tree of values in Rust, a tree in Java, and a buffer of tokens. Each transaction's kind was then found by translating the names of all thirty. The piece now has a JNI function of its own, is written and read as a stream, and kinds are looked up in a map.

## Figures

This is `pytest tests/test_reading_speed.py --full-size -s`, with four validators and the reader on ten Xeon cores of a machine that had other work. Each cell has three runs of a new client, in thousands a second.

| Reader | 50,000 transactions | A million | 10,000 endings | 200,000 |
|---|---|---|---|---|
| Python with asyncio | 76; 99; 90 | 94; 100; 121 | 133; 125; 126 | 77; 94; 116 |
| Python, blocking | 86; 94; 77 | 88; 107; 115 | 85; 102; 90 | 66; 112; 94 |
| Java | 55; 59; 56 | 116; 145; 150 | 36; 31; 34 | 55; 76; 63 |

The small input includes connecting, and in Java the start of the compiler.
