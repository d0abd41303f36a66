package org.tallyrun;

import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Payments between development accounts, of which account A belongs to member A % 100. */
final class Fixtures {
  private Fixtures() {}

  static SecretKey key(long party) {
    return SecretKey.development(new PartyId(party));
  }

  static List<Entry> payment(long from, long cents) {
    var to = new AccountId(4999);
    var transfer =
        new Transaction.Transfer(new AccountId(from), to, AssetId.CASH, Amount.of(cents));
    return List.of(transfer.withReference("PAY-" + cents));
  }

  static Verdict.Certified send(Client client, List<Entry> entries, Signer... signers) {
    Verdict verdict = client.sign(entries, signers).thenCompose(client::submit).join();
    return assertInstanceOf(Verdict.Certified.class, verdict);
  }

  static long paidOutOf(Client client, long account) {
    Account read = client.account(new AccountId(account)).join().orElseThrow();
    return Devnet.OPENING_CASH - read.balance(AssetId.CASH).units().longValueExact();
  }

  static <T extends Throwable> T failure(Class<T> type, CompletableFuture<?> future) {
    return assertInstanceOf(type, assertThrows(CompletionException.class, future::join).getCause());
  }
}
