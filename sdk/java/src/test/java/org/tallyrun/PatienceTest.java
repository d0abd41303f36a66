package org.tallyrun;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.tallyrun.Fixtures.failure;
import static org.tallyrun.Fixtures.key;
import static org.tallyrun.Fixtures.paidOutOf;
import static org.tallyrun.Fixtures.payment;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What an outbox turns back has never been signed, and only one with a patience does it. */
class PatienceTest {
  private static final Duration BRIEF = Duration.ofMillis(500);
  private static final Outbox.Patience ANY_WAIT = new Outbox.Patience(BRIEF, null);
  private static final Outbox.Patience IN_OVERLOAD = new Outbox.Patience(null, BRIEF);

  /** Pays a cent with each call, out of an account of its party. */
  private static final class Payer implements AutoCloseable {
    private final long account;
    private final Client client;
    private final Outbox outbox;
    private final List<CompletableFuture<Verdict>> calls = new ArrayList<>();

    Payer(Devnet devnet, long party, Outbox.Patience patience) throws IOException {
      account = 100 + party;
      client = devnet.client().timeout(Devnet.PATIENCE.multipliedBy(3)).build();
      Path folder = devnet.folder.resolve("outbox-" + party);
      outbox = Outbox.open(folder, client, new PartyId(party), "fees", patience, key(party));
    }

    CompletableFuture<Verdict> pay(int key) {
      return outbox.send("P" + key, payment(account, 1));
    }

    List<Integer> turnedBack() {
      var keys = IntStream.range(0, calls.size()).boxed();
      return keys.filter(key -> calls.get(key).isCompletedExceptionally()).toList();
    }

    void checkTheBooks() {
      calls.forEach(call -> call.exceptionally(failure -> null).join());
      List<Integer> turnedBack = turnedBack();
      turnedBack.forEach(key -> failure(TurnedBackException.class, calls.get(key)));
      assertEquals(calls.size() - turnedBack.size(), paidOutOf(client, account));
      if (!turnedBack.isEmpty()) {
        Verdict again = null;
        while (again == null && !Thread.currentThread().isInterrupted()) {
          again = pay(turnedBack.get(0)).exceptionally(failure -> null).join();
        }
        assertInstanceOf(Verdict.Certified.class, again);
        assertEquals(calls.size() - turnedBack.size() + 1, paidOutOf(client, account));
      }
    }

    @Override
    public void close() throws IOException {
      outbox.close();
      client.close();
    }
  }

  private static void payUntilTurnedBack(List<Payer> impatient, Payer other, int count)
      throws InterruptedException {
    while (impatient.stream().anyMatch(payer -> payer.turnedBack().isEmpty())) {
      List<Payer> payers = new ArrayList<>(impatient);
      payers.add(other);
      for (Payer payer : payers) {
        IntStream.range(0, count).forEach(nth -> payer.calls.add(payer.pay(payer.calls.size())));
      }
      Thread.sleep(100);
    }
  }

  @Test
  void inAnOverloadEitherLimitTurnsPaymentsBackAndThoseNeverRun(@TempDir Path folder)
      throws Exception {
    try (Devnet devnet = new Devnet(folder, 1)) {
      var orders = devnet.restartInLab(0, 10_000);
      try (Payer anyWait = new Payer(devnet, 1, ANY_WAIT);
          Payer inOverload = new Payer(devnet, 2, IN_OVERLOAD);
          Payer patient = new Payer(devnet, 3, Outbox.Patience.UNLIMITED)) {
        orders.println("{\"max_rate\": 100}");
        payUntilTurnedBack(List.of(anyWait, inOverload), patient, 10);
        orders.println("{}");
        List.of(anyWait, inOverload, patient).forEach(Payer::checkTheBooks);
        assertEquals(List.of(), patient.turnedBack());
      }
    }
  }

  @Test
  void inAnOutageOnlyTheLongestWaitTurnsPaymentsBack(@TempDir Path folder) throws Exception {
    try (Devnet devnet = new Devnet(folder, 1);
        Payer anyWait = new Payer(devnet, 1, ANY_WAIT);
        Payer inOverload = new Payer(devnet, 2, IN_OVERLOAD)) {
      devnet.signal(0, "STOP");
      try {
        payUntilTurnedBack(List.of(anyWait), inOverload, 1);
        assertEquals(List.of(), inOverload.turnedBack());
      } finally {
        devnet.signal(0, "CONT");
      }
      List.of(anyWait, inOverload).forEach(Payer::checkTheBooks);
    }
  }

  @Test
  void aPatienceCannotBeNegative() {
    assertThrows(IllegalArgumentException.class, () -> new Outbox.Patience(BRIEF.negated(), null));
    assertThrows(IllegalArgumentException.class, () -> new Outbox.Patience(null, BRIEF.negated()));
  }
}
