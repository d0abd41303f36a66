package org.tallyrun;

import java.time.Instant;
import java.util.List;

/**
 * What a client could establish about an envelope. {@link Certified} and {@link Expired} are proven
 * and final. After {@link Unknown}, <b>send the same envelope again, and never sign a new one.</b>
 */
public sealed interface Verdict {
  /**
   * A quorum proves where the envelope is in the chain, and what became of each transaction.
   *
   * @param firstIndex the place in the block of its first transaction
   * @param outcomes one for each entry
   * @param created the id of each account, asset, party or motion that it created, in order
   * @param swept what each of its settled sweeps moved, in order
   * @param proof JSON that a third party can check with {@code tallyrun verify}
   */
  record Certified(
      EnvelopeId envelope,
      long height,
      Instant time,
      long firstIndex,
      List<Outcome> outcomes,
      List<Long> created,
      List<Amount> swept,
      String proof)
      implements Verdict {

    @Override
    public String toString() {
      return "Certified[height=" + height + ", outcomes=" + outcomes + "]";
    }
  }

  /**
   * It never committed and never will, by the signed word of a quorum of validators. Only now is
   * it safe to sign the same transactions again.
   *
   * @param proof JSON that a third party can check with {@code tallyrun verify}
   */
  record Expired(String proof) implements Verdict {
    @Override
    public String toString() {
      return "Expired";
    }
  }

  /**
   * Not known yet. It may have settled, or may still.
   *
   * @param refusal why validators refuse it, or null
   * @param lastFailure the last thing that went wrong, or null
   */
  record Unknown(Refusal refusal, String lastFailure) implements Verdict {}

  /**
   * Why more validators than can lie refuse an envelope. That is no proof: a liar may have kept a
   * copy, an earlier call may have delivered it, and the reason may cease before the expiry.
   *
   * @param code as in the API, such as {@code unknown_signer} or {@code backlog}
   */
  record Refusal(String code, String message) {}
}
