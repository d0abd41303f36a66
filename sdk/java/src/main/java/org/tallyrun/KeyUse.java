package org.tallyrun;

/** What a key is to be used for. A {@link ProvenKey} holds for that purpose alone. */
public sealed interface KeyUse {
  /** The first key of a party that the governors are to admit. */
  record Admission(Role role) implements KeyUse {}

  /** The key that replaces the one with which the party signs. */
  record Signing(PartyId party) implements KeyUse {}

  /** The key that the party keeps offline, to replace the other if that is lost or stolen. */
  record Recovery(PartyId party) implements KeyUse {}

  /** What a party is. */
  enum Role {
    MEMBER,
    VENUE,
    ISSUER
  }
}
