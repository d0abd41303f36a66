//! The keys of the development genesis, and who signs what with them.

use tallyrun_protocol::{
    Digest, Entry, Envelope, Malformed, PartyId, SecretKey, Timestamp, Transaction,
    development::{self, MEMBERS, VENUE},
};

pub struct Keyring {
    network: Digest,
    members: Vec<SecretKey>,
    venue: SecretKey,
}

impl Keyring {
    pub fn new(network: Digest) -> Self {
        let members = (0..MEMBERS).map(|member| development::party_key(PartyId(member))).collect();
        Self { network, members, venue: development::party_key(VENUE) }
    }

    /// Signs as `member`, and as the venue too if there is a trade among the entries.
    pub fn seal(
        &self,
        member: PartyId,
        expiry: Timestamp,
        nonce: u64,
        entries: Vec<Entry>,
    ) -> Result<Envelope, Malformed> {
        let trades = entries.iter().any(|e| matches!(e.transaction, Transaction::Trade { .. }));
        let keys = [&self.members[member.0 as usize], &self.venue];
        Envelope::sign(self.network, expiry, nonce, entries, &keys[..1 + usize::from(trades)])
    }
}
