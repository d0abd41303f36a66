package org.tallyrun;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.tallyrun.Fixtures.failure;
import static org.tallyrun.Fixtures.key;
import static org.tallyrun.Fixtures.payment;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What needs no validator. The genesis is that of the protocol's test vectors. */
class OfflineTest {
  private JsonNode vectors;
  private Network network;
  private Client client;

  @BeforeEach
  void open(@TempDir Path folder) throws IOException {
    Path file = Path.of(System.getProperty("repository"), "crates/protocol/tests/vectors.json");
    vectors = Json.parse(Files.readAllBytes(file), 0);
    Path genesis = Files.write(folder.resolve("genesis.json"), Json.bytes(vectors.get("genesis")));
    network = Network.of(genesis, List.of(URI.create("http://127.0.0.1:1")));
    client = Client.builder(network).build();
  }

  @AfterEach
  void close() {
    client.close();
  }

  @Test
  void theNetworksIdCoversTheProtocolVersionThatItBeginsWith(@TempDir Path folder)
      throws IOException {
    assertEquals(vectors.get("network").asText(), network.id());
    JsonNode later = vectors.get("genesis").<ObjectNode>deepCopy().put("protocol", 2);
    Path genesis = Files.write(folder.resolve("later.json"), Json.bytes(later));
    assertEquals(
        vectors.get("network_with_protocol_2").asText(),
        Network.of(genesis, network.validators()).id());
  }

  @Test
  void everyKindOfTransactionInTheVectorsIsReadAndWrittenBackUnchanged() {
    Set<Class<?>> kinds = new HashSet<>();
    var all = vectors.withArrayProperty("envelopes").add(vectors.at("/clearing/envelope"));
    all.add(vectors.at("/guards/envelope")).add(vectors.at("/cover/envelope"));
    for (JsonNode vector : all) {
      Envelope envelope = Envelope.parse(HexFormat.of().parseHex(vector.get("bytes").asText()));
      List<Entry> entries = new ArrayList<>(envelope.entries());
      JsonNode expected = entriesAsRustSeesThem(envelope);
      // The vectors link a sweep to an instruction, which no client signs.
      for (int at = 0; at < entries.size(); at++) {
        Entry it = entries.get(at);
        if (it.linked() && it.transaction() instanceof Transaction.Sweep) {
          entries.set(at, new Entry(it.transaction(), it.reference(), it.toReference(), false));
          assertTrue(expected.get(at).get("linked").asBoolean());
          ((ObjectNode) expected.get(at)).put("linked", false);
        }
      }
      assertEquals(expected, entriesAsRustSeesThem(client.sign(entries, key(0)).join()));
      envelope.entries().forEach(entry -> kinds.add(entry.transaction().getClass()));
    }
    assertEquals(Set.of(Transaction.class.getPermittedSubclasses()), kinds);
  }

  @Test
  void theLargestNumbersThatAnybodyCanSendSurvive() {
    Amount most = Amount.parse("18446744073709551615");
    Instruction instruction =
        Instruction.receive(new PartyId(-1), new AccountId(-1))
            .trade(new PartyId(-2), "\\\"")
            .security(new AssetId(-1), most)
            .cash(most)
            .validUntil(Instant.ofEpochSecond(18_446_744_073_709_551L, 615_999_999))
            .build();
    List<Entry> entries = List.of(instruction.withReference(""));
    assertEquals(entries, Envelope.parse(client.sign(entries, key(0)).join().bytes()).entries());
  }

  @Test
  void aPaymentIsNotLinkedToAnInstructionThatMayStayPending() {
    Instruction purchase =
        Instruction.receive(new PartyId(0), new AccountId(100))
            .trade(new PartyId(1), "T-1")
            .security(new AssetId(1), Amount.of(1))
            .cash(Amount.of(1))
            .validUntil(Instant.now())
            .build();
    var group = List.of(payment(100, 1).get(0).linkedToNext(), purchase.withReference(""));
    var refusal = failure(IllegalArgumentException.class, client.sign(group, key(0)));
    assertTrue(refusal.getMessage().contains("by half"), refusal.getMessage());
  }

  @Test
  void anAmountIsNeverRoundedOrNegative() {
    Asset cash = network.cash();
    assertEquals(Amount.of(52_300), cash.amount("523.0"));
    assertEquals(Amount.of(52_300), cash.amount(new BigDecimal("523.000")));
    assertEquals(new BigDecimal("523.00"), cash.inWholeUnits(Amount.of(52_300)));
    for (String wrong : List.of("0.001", "1.200", "-1", "184467440737095516.16")) {
      assertThrows(IllegalArgumentException.class, () -> cash.amount(wrong));
    }
  }

  @Test
  void whatMakesNoSenseIsRefusedWhenItIsSigned() {
    failure(IllegalArgumentException.class, client.sign(payment(100, 0), key(0)));
    failure(IllegalArgumentException.class, client.sign(payment(100, 1)));
    Entry wordy = payment(100, 1).get(0).withToReference("x".repeat(36));
    failure(IllegalArgumentException.class, client.sign(List.of(wordy), key(0)));
    assertThrows(IllegalArgumentException.class, () -> Envelope.parse(new byte[3]));
    assertThrows(IllegalArgumentException.class, () -> Client.builder(network).home(1).build());
  }

  @Test
  void aTradeIdThatIsDatedInSecondsIsRefused() {
    Instant soon = Instant.now().plusSeconds(600);
    Instruction sale =
        Instruction.deliver(new PartyId(0), new AccountId(100))
            .trade(new PartyId(1), "T@" + soon.getEpochSecond())
            .security(new AssetId(101), Amount.of(1))
            .cash(Amount.of(1))
            .validUntil(soon)
            .build();
    var signing = client.sign(List.of(sale.withReference("R")), key(0));
    assertTrue(failure(IllegalArgumentException.class, signing).getMessage().endsWith("000"));
  }

  @Test
  void aSignerThatFailsOrHasAnotherKeyIsFoundOut() {
    IOException unplugged = new IOException("unplugged");
    Signer broken =
        signer(
            () -> {
              throw unplugged;
            });
    assertSame(
        unplugged, failure(SignerException.class, client.sign(payment(100, 1), broken)).getCause());
    Signer wrong = signer(() -> key(1).sign(new byte[41]));
    failure(SignerException.class, client.sign(payment(100, 1), wrong));
    failure(SignerException.class, client.prove(wrong, new KeyUse.Signing(new PartyId(0))));
    failure(SignerException.class, client.sign(payment(100, 1), signer(() -> new byte[3])));
  }

  @Test
  void withoutAValidatorNothingIsKnown() {
    try (Client hasty = Client.builder(network).timeout(Duration.ofMillis(200)).build()) {
      Envelope envelope = hasty.sign(payment(100, 1), key(0)).join();
      assertTrue(hasty.submit(envelope).join() instanceof Verdict.Unknown);
      failure(DeadlineException.class, hasty.account(new AccountId(1)));
    }
  }

  @Test
  void closingEndsCallsInProgressAndRefusesLaterOnes() {
    var reading = client.account(new AccountId(1));
    client.close();
    failure(IllegalStateException.class, reading);
    failure(IllegalStateException.class, client.account(new AccountId(1)));
    assertThrows(IllegalStateException.class, client::minHeight);
  }

  @Test
  void aCallbackMayWaitForAnotherCall() {
    var nested =
        client
            .sign(payment(100, 1), key(0))
            .thenApply(first -> client.sign(first.entries(), key(0)).join());
    assertEquals(payment(100, 1), nested.join().entries());
  }

  private static JsonNode entriesAsRustSeesThem(Envelope envelope) {
    return Bridge.request("describe_envelope", "envelope", envelope.hex()).get("entries");
  }

  private static Signer signer(Callable<byte[]> device) {
    return new Signer() {
      @Override
      public PublicKey publicKey() {
        return key(0).publicKey();
      }

      @Override
      public byte[] sign(byte[] message) throws Exception {
        return device.call();
      }
    };
  }

  @Test
  void theProofOfAnAccountWithSomeOfEveryAssetCanBeRead() {
    String holding = "{\"asset\":524287,\"amount\":\"18446744073709551615\"},";
    var view = Json.object("proof", holding.repeat(1 << 19));
    assertEquals(view, Json.parse(Json.bytes(view), 0));
  }
}
