# The Java SDK: the Rust client behind two native functions

**The problem.** Back offices run on Java, and a Java program had no way to sign, fail over and verify.

**The answer.** The SDK is
a thin layer of Java over the Rust client. They talk in JSON through two JNI functions, so there is
still one policy for failing over and one verifier, and Java adds only its types, its threads, and an
outbox that makes a restart safe.

## Over Rust, or pure Java

The Python SDK shares no code with the validator, which makes it a check on the wire formats. It also
shows the price: every change to the policy or to a proof is written twice, and transcripts are needed
to keep the two alike. A third copy would check nothing new. It would need BLS12-381 as well, and the
usual Java libraries for that are themselves native bindings, so the jar would not have been pure
anyway. We did not build it.

The price of this choice is a jar for each kind of machine, and native code inside a bank's JVM. The
rest of the design keeps that code harmless.

## What crosses the boundary

Java 17 has no finished foreign-function API, so the boundary is JNI, through the `jni` crate. The
usual way to use it is a native method for each call, Java objects built from Rust, pointers kept in
`long` fields, and Rust threads that attach to the JVM to complete futures. Each of those is a way to
crash the process, and each new field means a change on both sides. Instead:

- `call` takes a request in JSON and answers at once. `nextEvent` waits for whatever comes later: a
  verdict, a wish for a signature, a forgery. One daemon thread collects the events and hands each to a
  pool, so a callback that blocks, even on another call, holds up nothing.
- Java holds numbers, which Rust looks up in a table. Using a closed client is an exception. Releasing
  an operation's number aborts its task, which is how a future is cancelled.
- The JSON is that of the protocol's own types. Java never encodes, hashes or reads a proof.
- The library has a build profile of its own in which a panic unwinds, and becomes an exception. The
  validator's profile aborts, which here would end the JVM.

The crate has no `unsafe` block of its own.

## Numbers

The ledger's amounts use all 64 bits, and Java's `long` is signed. With `long`, a negative amount by
mistake would have been sent as an enormous one. Refusing the upper half instead would let anybody stop
every Java follower, by sending one failing transaction that names such a number. So an `Amount` holds a
`BigInteger` and checks its range, and ids are read as unsigned. For the same reason a kind of
transaction without a class arrives as `Transaction.Other`, and not as an error.

## PKCS#11

The obvious way is the JDK's own provider, SunPKCS11, but in Java 17 it has no EdDSA. The native library
was there already, so `Pkcs11Signer` uses the `cryptoki` crate. It is an ordinary implementation of the
interface `Signer`, and goes through the same check of each signature as any other. A key in a token
cannot use `tallyrun keys prove`, so without `Client.prove` it could never have come onto the ledger.

## Restarts

"Save the envelope before you send it, and sign again only after a proven expiry" is easy to say and
easy to get wrong, so `Outbox` does it. It keeps one file for each name that the caller gives, locks its
folder against a second process, and runs calls for one name in turn. It stores no results: after a
restart it sends the saved envelope again, and the network answers with the old result. That leaves one
thing on disk that must be right.

Followers block, where all else returns a future. A future that is cancelled just as it completes takes
its block with it, and a follower promises no gap. A blocking call can keep the item for the next one.

## What the JSON costs

`experiments/java/Load.java` has one client send 40,000 payments a second for 15 s, in envelopes of 100,
to four local validators. In our one run, on a 32-core machine with a load average of 48 and without LTO,
all settled. The median wait was 96 ms. The p99 was 1,814 ms, and 670 ms without the first five seconds, in
which the JVM warms up. The process used 35 s of processor time, compiling included, and then followed the
chain at 57,671 transactions a second. So one client can carry the whole network's rate, but a follower has
little to spare. A program that wants every transaction should read [the export](../docs/connect/export.md).

## What the tests show

`mvn verify` writes back every kind of transaction in the protocol's vectors, kills the client's
validator under load, and asks nobody but the lab's liar until four kinds of check have each caught a
forgery. `tests/test_java.py` runs [the guide's programs](../docs/connect/java.md) on seven validators, with
SoftHSM and PostgreSQL. Its fees are plain transfers on purpose: the ledger refuses a repeated
instruction by itself, so instructions alone would hide an outbox that signed twice.
