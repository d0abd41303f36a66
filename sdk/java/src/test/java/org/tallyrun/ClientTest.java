package org.tallyrun;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.tallyrun.Devnet.PATIENCE;
import static org.tallyrun.Fixtures.failure;
import static org.tallyrun.Fixtures.key;
import static org.tallyrun.Fixtures.paidOutOf;
import static org.tallyrun.Fixtures.payment;
import static org.tallyrun.Fixtures.send;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The client and the outbox on a healthy network. Each test has members of its own. */
class ClientTest {
  private static Devnet devnet;
  private static Client client;

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    devnet = new Devnet(folder);
    client = devnet.client().build();
  }

  @AfterAll
  static void stop() {
    client.close();
    devnet.close();
  }

  @Test
  void aPaymentSettlesOnceAndItsProofsConvinceAThirdParty() throws Exception {
    Envelope envelope = client.sign(payment(120, 5), key(20)).join();
    var certified = assertInstanceOf(Verdict.Certified.class, client.submit(envelope).join());
    assertEquals(List.of(Outcome.SETTLED), certified.outcomes());
    for (var again : List.of(client.submit(envelope), client.lookup(envelope.id()))) {
      assertEquals(certified.height(), ((Verdict.Certified) again.join()).height());
    }
    assertEquals(5, paidOutOf(client, 120));
    assertTrue(client.minHeight() >= certified.height());
    assertEquals(Optional.empty(), client.account(new AccountId(-1)).join());

    assertTrue(devnet.commandLineVerifies(certified.proof()));
    assertFalse(devnet.commandLineVerifies(certified.proof().replace("settled", "frozen")));
    assertTrue(devnet.commandLineVerifies(client.account(new AccountId(120)).join().get().proof()));
    try (var blocks = client.blocks(certified.height())) {
      var expected =
          new Block.Executed(
              certified.firstIndex(), envelope.id(), envelope.entries().get(0), Outcome.SETTLED);
      assertTrue(blocks.next(PATIENCE).transactions().contains(expected));
    }
  }

  @Test
  void aSecurityThatIsListedAfterTheGenesisIsFoundByItsSymbol() {
    PartyId issuer = new PartyId(101);
    var listing = new Transaction.CreateAsset(issuer, "NEWCO", 3).withReference("IPO");
    client.sign(List.of(listing), SecretKey.development(issuer)).thenCompose(client::submit).join();
    Asset listed = null;
    while (listed == null) {
      listed = client.assets().join().get("NEWCO");
    }
    assertEquals(new Asset(new AssetId(1001), "NEWCO", 3, issuer), listed);
  }

  @Test
  void anErrorOnAnItemsWayFailsTheCallAndLosesNoItem() throws Exception {
    var heapIsFull = new AtomicBoolean(true);
    try (var heights =
        client.blocks(
            1,
            block -> {
              if (heapIsFull.getAndSet(false)) {
                throw new OutOfMemoryError();
              }
              return block.height();
            })) {
      var failure = assertThrows(TallyrunException.class, () -> heights.next(PATIENCE));
      assertInstanceOf(OutOfMemoryError.class, failure.getCause());
      assertEquals(1, heights.next(PATIENCE));
    }
  }

  @Test
  void aLineCountsItsPledgesAtTheBidAndRefusesAReleaseThatItCannotSpare() {
    PartyId house = new PartyId(87);
    PartyId debtor = new PartyId(88);
    assertNull(client.line(house, debtor).join().line());
    Quote cash = new Quote(AssetId.CASH, Amount.of(2), Amount.of(2), Amount.of(500));
    Instant tomorrow = Instant.now().plus(Duration.ofDays(1));
    var prices = new Transaction.Prices(house, 1, tomorrow, List.of(cash), List.of());
    var terms = new Transaction.Line(house, debtor, BigInteger.valueOf(-700), false);
    send(client, List.of(prices.withReference(""), terms.withReference("")), key(87));
    PriceList posted = client.prices(house).join();
    assertEquals(new PriceList.Terms(false, null, 1, prices.goodUntil()), posted.terms());
    assertEquals(List.of(cash), posted.quotes());

    var pledge = new Transaction.Pledge(new AccountId(188), house, AssetId.CASH, Amount.of(300));
    send(client, List.of(pledge.withReference("")), key(88));
    CreditLine line = client.line(house, debtor).join().line();
    assertEquals(BigInteger.valueOf(100), line.marginCall());
    assertEquals(Amount.of(300), line.pledges().get(0).quantity());
    assertEquals(List.of(line), client.lines(debtor).join());
    var release = send(client, List.of(pledge.release().withReference("")), key(88));
    assertEquals(List.of(Outcome.UNCOVERED), release.outcomes());
  }

  @Test
  void aDatedTradeThatTheSellerCannotCoverSettlesInPartAndTheRestIsWaived() throws Exception {
    PartyId seller = new PartyId(61);
    PartyId buyer = new PartyId(62);
    Instant tomorrow = Instant.now().plus(Duration.ofDays(1));
    String trade = "T@" + tomorrow.toEpochMilli();
    var selling = Instruction.deliver(seller, new AccountId(161)).trade(buyer, trade);
    var buying = Instruction.receive(buyer, new AccountId(162)).trade(seller, trade);
    for (var side : List.of(selling, buying)) {
      side.security(new AssetId(162), Amount.of(1500)).cash(Amount.of(3000)).validUntil(tomorrow);
    }
    var sale = selling.build().dated(Dated.on(Instant.now()));
    var sides =
        List.of(sale.withReference("OURS"), buying.build().dated(sale.dated()).withReference(""));
    var match = send(client, sides, key(61), key(62));
    assertEquals(List.of(Outcome.PENDING, Outcome.MATCHED), match.outcomes());
    Event.InstructionEnded matched = client.ending(sale, PATIENCE).join();
    assertEquals(sale, matched.instruction());
    assertEquals(List.of(), client.sidesOf(seller).join());
    try (var blocks = client.blocks(match.height())) {
      assertTrue(blocks.next(PATIENCE).events().contains(matched));
    }

    List<Event.Posting> moved = List.of();
    try (var notices = client.notices(seller, 0)) {
      while (moved.isEmpty()) {
        if (notices.next(PATIENCE).events().get(0) instanceof Event.ObligationChanged changed) {
          moved = changed.postings();
        }
      }
    }
    assertEquals("[-1000, 2000]", moved.stream().map(Event.Posting::amount).toList().toString());
    ListedObligation listed = client.obligations(seller, null).join().get(0);
    assertEquals(List.of(), client.obligations(seller, listed.place()).join());
    Obligation rest = listed.obligation();
    var mark = new NewMark.Waived(rest.quantity(), rest.cash(), false);
    var waivers =
        List.of(
            new Transaction.Waive(seller, rest.id(), mark).withReference(""),
            new Transaction.Waive(buyer, rest.id(), new NewMark.Stopped()).withReference(""));
    send(client, waivers, key(61), key(62));
    var end = client.ending(matched.obligation(), seller, PATIENCE).join();
    assertEquals(Event.Change.WAIVED, end.change());
    assertEquals(BigInteger.valueOf(500), end.obligation().quantity());
    assertEquals("OURS", end.reference());
  }

  @Test
  void twoMembersEachSendTheirOwnSideOfATrade() throws Exception {
    PartyId seller = new PartyId(21);
    PartyId buyer = new PartyId(22);
    AssetId security = devnet.network.asset("S122").id();
    Instant tomorrow = Instant.now().plus(Duration.ofDays(1));
    var selling = Instruction.deliver(seller, new AccountId(121)).trade(buyer, "T-1").hold();
    var buying = Instruction.receive(buyer, new AccountId(122)).trade(seller, "T-1");
    for (var side : List.of(selling, buying)) {
      side.security(security, Amount.of(10)).cash(Amount.of(523)).validUntil(tomorrow);
    }
    Instruction sale = selling.build();

    assertEquals(Outcome.PENDING, instruct(sale));
    assertEquals(Amount.of(990), client.account(sale.account()).join().get().available(security));
    long seen = client.minHeight();
    assertTrue(client.pendingFor(buyer).join().height() >= seen);
    assertEquals(sale, client.pendingFor(buyer).join().get(0).instruction());
    assertEquals("OURS/T-1", client.pendingOf(seller).join().get(0).reference());
    assertEquals(client.pendingFor(buyer).join(), client.pendingOf(seller).join());
    failure(DeadlineException.class, client.ending(sale, Duration.ofMillis(100)));
    assertEquals(Outcome.MISMATCH_CASH, instruct(buying.cash(Amount.of(522)).build()));
    assertEquals(Outcome.SETTLED, instruct(buying.cash(Amount.of(523)).build()));

    Ending ending = client.ending(sale, PATIENCE).join();
    assertEquals(Ending.Kind.SETTLED, ending.kind());
    assertEquals(new AccountId(122), ending.otherAccount());
    assertEquals("OURS/T-1", ending.reference());
    assertEquals(Outcome.DUPLICATE_INSTRUCTION, instruct(sale));
    assertEquals(
        Outcome.SENT_TOO_LATE, instruct(buying.trade(seller, "T-0@0000000000000").build()));
    assertEquals(
        Outcome.TOO_FAR_AHEAD, instruct(buying.trade(seller, "T-0@9999999999999").build()));
    assertEquals(523, paidOutOf(client, 122));

    Instruction unwanted = selling.trade(buyer, "T-2").build();
    instruct(unwanted);
    send(client, List.of(unwanted.cancellation().withReference("")), key(21));
    instruct(selling.trade(buyer, "T-3").validUntil(Instant.now().plusSeconds(5)).build());
    try (var notices = client.notices(seller, 0)) {
      assertEquals(List.of(ending), notices.next(PATIENCE).endings());
      Thread.currentThread().interrupt();
      assertThrows(InterruptedException.class, () -> notices.next(PATIENCE));
      assertEquals(Ending.Kind.CANCELLED, notices.next(PATIENCE).endings().get(0).kind());
      assertEquals(Ending.Kind.EXPIRED, notices.next(PATIENCE).endings().get(0).kind());
    }
  }

  @Test
  void aWaitAfterAnInterruptedOneHasItsOwnTimeLimit() {
    try (var notices = client.notices(new PartyId(50), 1_000)) {
      Thread.currentThread().interrupt();
      assertThrows(InterruptedException.class, () -> notices.next(Duration.ofDays(1)));
      assertTimeoutPreemptively(
          Devnet.PATIENCE,
          () -> assertThrows(DeadlineException.class, () -> notices.next(Duration.ofMillis(100))));
    }
  }

  @Test
  void aKeyFromAFileIsUnknownUntilItIsRotatedIn(@TempDir Path folder) throws Exception {
    Path file = folder.resolve("next.key");
    String printed = devnet.start("tallyrun", "keys", "new", file).inputReader().readLine();
    SecretKey next = SecretKey.read(file);
    assertEquals(printed, next.publicKey().toString());
    Verdict early = client.sign(payment(123, 1), next).thenCompose(client::submit).join();
    assertEquals("unknown_signer", assertInstanceOf(Verdict.Unknown.class, early).refusal().code());

    PartyId member = new PartyId(23);
    ProvenKey proven = client.prove(next, new KeyUse.Signing(member)).join();
    send(client, List.of(new Transaction.RotateKey(member, proven).withReference("")), key(23));
    assertEquals(List.of(Outcome.SETTLED), send(client, payment(123, 1), next).outcomes());

    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r-----"));
    assertThrows(IOException.class, () -> SecretKey.read(file));
  }

  @Test
  void anOutboxPaysOnceForEachNameHoweverOftenItIsAsked(@TempDir Path folder) throws Exception {
    for (int run = 0; run < 2; run++) {
      try (Outbox outbox = Outbox.open(folder, client)) {
        var calls =
            LongStream.range(0, 60)
                .mapToObj(n -> outbox.send("../" + n % 20, payment(124, 1 + n % 20), key(24)))
                .toList();
        calls.forEach(call -> assertInstanceOf(Verdict.Certified.class, call.join()));
        failure(IllegalArgumentException.class, outbox.send("../0", payment(124, 2), key(24)));
        assertThrows(IOException.class, () -> Outbox.open(folder, client));
      }
    }
    assertEquals(LongStream.rangeClosed(1, 20).sum(), paidOutOf(client, 124));
  }

  @Test
  void anOutboxWithASeriesPaysOnceFromAnyFolderAndKeepsWhatWasSentWithoutOne(@TempDir Path folder)
      throws Exception {
    PartyId party = new PartyId(91);
    Path first = folder.resolve("first");
    try (Outbox outbox = Outbox.open(first, client)) {
      outbox.send("before", payment(191, 1_000), key(91)).join();
    }
    var opening = List.of(new Transaction.OpenAccount(party).withReference("NEW"));
    var accounts = new HashSet<Long>();
    for (Path each : List.of(first, first, folder.resolve("empty"))) {
      try (Outbox outbox = Outbox.open(each, client, party, "day", key(91))) {
        var payments =
            LongStream.range(0, 200).mapToObj(n -> outbox.send("P" + n, payment(191, 1))).toList();
        var openings = List.of(outbox.send("A", opening), outbox.send("B", opening, key(91)));
        for (var call : payments) {
          assertEquals(List.of(Outcome.SETTLED), ((Verdict.Certified) call.join()).outcomes());
        }
        openings.forEach(call -> accounts.addAll(((Verdict.Certified) call.join()).created()));
        var paid = (Verdict.Certified) payments.get(199).join();
        assertTrue(paid.created().isEmpty() && devnet.commandLineVerifies(paid.proof()));
        failure(IllegalArgumentException.class, outbox.send("P0", payment(191, 2)));
        // Neither fits into the name of a file.
        for (String name : List.of("k".repeat(255), "\u6e05".repeat(85))) {
          assertInstanceOf(Verdict.Certified.class, outbox.send(name, payment(191, 10)).join());
        }
        failure(IllegalArgumentException.class, outbox.send("k".repeat(256), payment(191, 10)));
        if (each.equals(first)) {
          var before = outbox.send("before", payment(191, 1_000), key(91));
          assertInstanceOf(Verdict.Certified.class, before.join());
        }
      }
    }
    assertEquals(2, accounts.size());
    assertEquals(1_220, paidOutOf(client, 191));
    assertThrows(IOException.class, () -> Outbox.open(first, client));
  }

  @Test
  void anOutboxKnowsItsEntriesAgainAlthoughATimeHasMicroseconds(@TempDir Path folder)
      throws Exception {
    Instant date = Instant.ofEpochSecond(Instant.now().getEpochSecond() + 86_400, 123_000);
    Function<Instant, List<Entry>> booking =
        time ->
            List.of(
                new Transaction.Book(
                        new AccountId(170),
                        new AccountId(171),
                        new AssetId(3),
                        Amount.of(1),
                        AssetId.CASH,
                        Amount.of(5),
                        time)
                    .withReference("B"));
    try (Outbox outbox = Outbox.open(folder, client)) {
      var first = (Verdict.Certified) outbox.send("B", booking.apply(date), key(100)).join();
      var retry = (Verdict.Certified) outbox.send("B", booking.apply(date), key(100)).join();
      assertEquals(first.envelope(), retry.envelope());
      var other = outbox.send("B", booking.apply(date.plusMillis(1)), key(100));
      failure(IllegalArgumentException.class, other);
    }
  }

  @Test
  void anOutboxTakesNoThreadForEachPaymentOfABurst(@TempDir Path folder) throws Exception {
    var threads = ManagementFactory.getThreadMXBean();
    long before = threads.getTotalStartedThreadCount();
    Signer slow =
        new Signer() {
          @Override
          public PublicKey publicKey() {
            return key(72).publicKey();
          }

          @Override
          public byte[] sign(byte[] message) throws Exception {
            Thread.sleep(300);
            return key(72).sign(message);
          }
        };
    try (Outbox outbox = Outbox.open(folder, client)) {
      var calls =
          LongStream.range(0, 300)
              .mapToObj(n -> outbox.send("P" + n, payment(172, 1), slow))
              .toList();
      calls.forEach(call -> assertInstanceOf(Verdict.Certified.class, call.join()));
    }
    long started = threads.getTotalStartedThreadCount() - before;
    assertTrue(started < 200, started + " threads were started");
    assertEquals(300, paidOutOf(client, 172));
  }

  @Test
  void aSignerThatHangsHoldsUpNoOtherKeyOfAnOutbox(@TempDir Path folder) throws Exception {
    var mended = new CountDownLatch(1);
    var asked = new CountDownLatch(1);
    Signer hung =
        new Signer() {
          @Override
          public PublicKey publicKey() {
            return key(83).publicKey();
          }

          @Override
          public byte[] sign(byte[] message) throws Exception {
            asked.countDown();
            mended.await();
            return key(83).sign(message);
          }
        };
    try (Outbox outbox = Outbox.open(folder, client)) {
      var calls =
          LongStream.range(0, 40)
              .mapToObj(n -> outbox.send("P" + n, payment(183, 1), hung))
              .toList();
      assertTimeoutPreemptively(PATIENCE, () -> asked.await());
      assertInstanceOf(Verdict.Certified.class, outbox.send("Q", payment(184, 1), key(84)).join());
      mended.countDown();
      calls.forEach(call -> assertInstanceOf(Verdict.Certified.class, call.join()));
    } finally {
      mended.countDown();
    }
    assertEquals(40, paidOutOf(client, 183));
  }

  @Test
  void anOutboxTakesNoThreadForEachCallbackThatBlocks(@TempDir Path folder) throws Exception {
    var threads = ConcurrentHashMap.<Thread>newKeySet();
    Runnable blocks =
        () -> {
          threads.add(Thread.currentThread());
          LockSupport.parkNanos(Duration.ofSeconds(2).toNanos());
        };
    try (Outbox outbox = Outbox.open(folder, client)) {
      LongStream.range(0, 120)
          .mapToObj(n -> outbox.send("P" + n, payment(185, 1), key(85)).thenRun(blocks))
          .toList()
          .forEach(call -> call.join());
    }
    threads.remove(Thread.currentThread());
    assertTrue(threads.size() <= 80, threads.size() + " threads ran callbacks");
    assertEquals(120, paidOutOf(client, 185));
  }

  @Test
  void anOutboxSignsAgainOnlyWhatIsProvenToHaveExpired(@TempDir Path folder) throws Exception {
    Path file = folder.resolve("fee.envelope");
    Envelope stale;
    try (Client hasty = devnet.client().lifetime(Duration.ofSeconds(1)).build()) {
      stale = hasty.sign(payment(125, 7), key(25)).join();
    }
    // As if the program had crashed between saving and sending.
    Files.write(file, stale.bytes());
    var expired = assertInstanceOf(Verdict.Expired.class, client.lookup(stale).join());
    assertTrue(devnet.commandLineVerifies(expired.proof()));

    try (Outbox outbox = Outbox.open(folder, client)) {
      var paid = (Verdict.Certified) outbox.send("fee", payment(125, 7), key(25)).join();
      assertEquals(paid.envelope(), Envelope.parse(Files.readAllBytes(file)).id());
    }
    assertEquals(7, paidOutOf(client, 125));
  }

  @Test
  void anOutboxThatStartsAgainReadsNothingOlderThanItsResults(@TempDir Path folder)
      throws Exception {
    long told = 0;
    for (int run = 0; run < 3; run++) {
      try (Client restarted = devnet.client().build();
          Outbox outbox = Outbox.open(folder, restarted)) {
        assertTrue(restarted.minHeight() >= told, restarted.minHeight() + " is below " + told);
        Verdict paid = outbox.send("row " + run, payment(139, 1), key(39)).join();
        told = assertInstanceOf(Verdict.Certified.class, paid).height();
      }
    }
  }

  @Test
  void anOutboxThatWasClosedHandsOutNoResultThatItCouldNotRemember(@TempDir Path folder)
      throws Exception {
    Envelope envelope = client.sign(payment(138, 1), key(38)).join();
    Files.write(folder.resolve("row.envelope"), envelope.bytes());
    try (Client first = devnet.client().build()) {
      Outbox outbox = Outbox.open(folder, first);
      // With a saved envelope, this takes the same way as a call that was in progress.
      outbox.close();
      failure(IllegalStateException.class, outbox.send("row", payment(138, 1), key(38)));
    }
    try (Outbox outbox = Outbox.open(folder, client)) {
      var paid = (Verdict.Certified) outbox.send("row", payment(138, 1), key(38)).join();
      assertEquals(envelope.id(), paid.envelope());
    }
    assertEquals(1, paidOutOf(client, 138));
  }

  private static Outcome instruct(Instruction instruction) {
    Signer own = SecretKey.development(instruction.member());
    Entry entry = instruction.withReference("OURS/" + instruction.trade());
    return send(client, List.of(entry), own).outcomes().get(0);
  }
}
