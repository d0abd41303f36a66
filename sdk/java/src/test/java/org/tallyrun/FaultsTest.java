package org.tallyrun;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.tallyrun.Fixtures.failure;
import static org.tallyrun.Fixtures.key;
import static org.tallyrun.Fixtures.paidOutOf;
import static org.tallyrun.Fixtures.payment;
import static org.tallyrun.Fixtures.send;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The client when its own validator dies, lies, or asks who is reading. */
class FaultsTest {
  /** The liar picks its forgeries at random, so a test goes on until each check has caught one. */
  private static final Set<String> REASONS =
      Set.of(
          "the answer is about something other than what was asked",
          "the proof does not lead to the certified root",
          "too few validators signed",
          "the signature does not verify");

  private Devnet devnet;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    devnet = new Devnet(folder);
  }

  @AfterEach
  void stop() {
    devnet.close();
  }

  @Test
  void paymentsInFlightWhenTheHomeIsKilledSettleOnce() {
    try (Client client = devnet.client().home(2).build()) {
      send(client, payment(100, 1), key(0));
      List<CompletableFuture<Verdict>> verdicts = new ArrayList<>();
      for (int count = 1; count <= 400; count++) {
        verdicts.add(client.submit(client.sign(payment(100, 1), key(0)).join()));
        if (count == 200) {
          devnet.kill(2);
        }
      }
      verdicts.forEach(verdict -> assertInstanceOf(Verdict.Certified.class, verdict.join()));
      assertEquals(401, paidOutOf(client, 100));
    }
  }

  @Test
  void anOutboxDoesNotFloodOneSlowSignerThatHoldsManyKeys(@TempDir Path folder) throws IOException {
    var device = new Semaphore(1, true);
    record Remote(Signer key, Semaphore device) implements Signer {
      @Override
      public PublicKey publicKey() {
        return key.publicKey();
      }

      @Override
      public byte[] sign(byte[] message) throws Exception {
        device.acquire();
        try {
          Thread.sleep(100);
          return key.sign(message);
        } finally {
          device.release();
        }
      }
    }
    try (Client client = devnet.client().timeout(Duration.ofSeconds(30)).build();
        Outbox outbox = Outbox.open(folder.resolve("outbox"), client)) {
      IntStream.range(0, 450)
          .mapToObj(n -> outbox.send("P" + n, payment(n % 20, 1), new Remote(key(n % 20), device)))
          .toList()
          .forEach(call -> assertInstanceOf(Verdict.Certified.class, call.join()));
    }
  }

  @Test
  void anOutboxDoesNotPayAgainInAnotherNetwork(@TempDir Path folder) throws IOException {
    Path saved = folder.resolve("outbox");
    try (Devnet other = new Devnet(folder.resolve("other"));
        Client there = other.client().build();
        Outbox outbox = Outbox.open(saved, there)) {
      Verdict paid = outbox.send("INV-1", payment(100, 777), key(0)).join();
      assertInstanceOf(Verdict.Certified.class, paid);
    }
    try (Client here = devnet.client().build();
        Outbox outbox = Outbox.open(saved, here)) {
      failure(IllegalArgumentException.class, outbox.send("INV-1", payment(100, 777), key(0)));
      assertEquals(0, paidOutOf(here, 100));
    }
  }

  @Test
  void withOnlyTheLiarToAskNoFalseResultIsBelieved() throws IOException {
    devnet.corrupt(0);
    Set<String> caught = ConcurrentHashMap.newKeySet();
    List<Entry> entries = List.of(payment(100, 1).get(0), payment(100, 1L << 60).get(0));
    var builder = Client.builder(devnet.only(0)).timeout(Duration.ofSeconds(3));
    try (Client honest = Client.builder(devnet.only(1)).timeout(Devnet.PATIENCE).build()) {
      while (!caught.containsAll(REASONS) && !Thread.currentThread().isInterrupted()) {
        try (Client client = builder.onForgery(it -> caught.add(it.reason())).build()) {
          var verdicts =
              Stream.generate(() -> client.sign(entries, key(0)).thenCompose(client::submit))
                  .limit(150)
                  .toList();
          for (var verdict : verdicts) {
            if (verdict.join() instanceof Verdict.Certified believed) {
              var truth = (Verdict.Certified) honest.lookup(believed.envelope()).join();
              assertEquals(truth.height(), believed.height());
              assertEquals(truth.firstIndex(), believed.firstIndex());
              assertEquals(
                  List.of(Outcome.SETTLED, Outcome.INSUFFICIENT_CASH), believed.outcomes());
            } else {
              assertNull(assertInstanceOf(Verdict.Unknown.class, verdict.join()).refusal());
            }
          }
        }
      }
    }
  }

  @Test
  void aChangeOfTheCommitteeIsFollowedAndCarriedOverARestart() throws Exception {
    byte[] saved;
    try (Client client = devnet.client().build()) {
      Object[] removal = {
        "govern", "change-validators", "--remove", 3, "--allow-lower-f", "--network", devnet.folder
      };
      assertEquals(0, devnet.start("tallyrun", removal).waitFor());
      // A memory begins with the number of its changes.
      while (client.memory()[0] == 0) {
        send(client, payment(100, 1), key(0));
      }
      saved = client.memory();
    }
    try (Client restarted = devnet.client().memory(saved).build()) {
      assertArrayEquals(saved, restarted.memory());
    }
    Process asking = devnet.start("tallyrun", "epoch", "--json", "--network", devnet.folder);
    String checkpoint =
        Json.parse(asking.getInputStream().readAllBytes(), 0).get("checkpoint").asText();
    try (Client newcomer = devnet.client().build()) {
      newcomer.trust(checkpoint).join();
      // Validators may hold the signatures of different quorums on one checkpoint, so two clients'
      // bytes can differ. Each must have the one change that this checkpoint ends with.
      assertEquals(withoutHeight(saved).length, withoutHeight(newcomer.memory()).length);
      for (byte[] memory : List.of(saved, newcomer.memory())) {
        try (Client restarted = devnet.client().memory(memory).build()) {
          restarted.trust(checkpoint).join();
          assertArrayEquals(memory, restarted.memory());
        }
      }
      failure(DeadlineException.class, newcomer.trust("0".repeat(64)));
    }
    saved[10] ^= 1;
    assertThrows(IllegalArgumentException.class, devnet.client().memory(saved)::build);
  }

  /** The height comes last, and all its bytes but the last have their top bit set. */
  private static byte[] withoutHeight(byte[] memory) {
    int length = memory.length - 1;
    while (memory[length - 1] < 0) {
      length--;
    }
    return Arrays.copyOf(memory, length);
  }

  @Test
  void aSignerInJavaMakesThePassesThatAClosedValidatorWants() throws IOException {
    devnet.closeToStrangers(3);
    var builder = Client.builder(devnet.only(3)).timeout(Devnet.PATIENCE);
    try (Client stranger = builder.build();
        Client party = builder.reader(key(0)).build()) {
      assertEquals(0, paidOutOf(party, 100));
      failure(RefusedException.class, stranger.account(new AccountId(100)));
    }
  }
}
