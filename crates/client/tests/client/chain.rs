//! The truth that the scripted validators share: a block for each envelope, certified at once.

use tallyrun_protocol::{
    AccountId, Aggregate, CertifiedAccount, CertifiedBlock, CertifiedResult, Checkpoint,
    CheckpointProof, Committee, Digest, Envelope, EnvelopeResult, Genesis, Height, Outcome,
    StateCertificate, Timestamp, ValidatorId, bls, development,
};
use tallyrun_state::State;

pub(crate) struct Chain {
    pub committee: Committee,
    state: State,
    /// From height 1.
    pub blocks: Vec<CertifiedBlock>,
    /// Of the blocks that are appended from now on.
    pub age_ms: u64,
}

impl Chain {
    pub(crate) fn new(genesis: &Genesis) -> Self {
        let (committee, state) = (Committee::new(genesis), State::genesis(genesis, None));
        let mut chain = Self {
            committee: committee.unwrap(),
            state: state.unwrap(),
            blocks: vec![],
            age_ms: 0,
        };
        chain.append(Vec::new());
        chain
    }

    pub(crate) fn commit(&mut self, envelope: &Envelope) -> CertifiedResult {
        if self.result(envelope.id()).is_none() {
            self.append(vec![envelope.clone()]);
        }
        self.result(envelope.id()).unwrap()
    }

    pub(crate) fn append(&mut self, envelopes: Vec<Envelope>) {
        let results = Vec::from_iter(envelopes.iter().map(|envelope| EnvelopeResult {
            envelope: envelope.id(),
            first_index: 0,
            outcomes: vec![Outcome::Settled],
            created: Vec::new(),
            swept: Vec::new(),
        }));
        let checkpoint = Checkpoint {
            height: Height(self.blocks.len() as u64 + 1),
            time: Timestamp(tallyrun_client::now().0 - self.age_ms),
            results_root: tallyrun_protocol::results_tree(&results, &[]).root(),
            ..self.state.checkpoint()
        };
        let proof = self.certify(checkpoint, self.committee.quorum());
        self.blocks.push(CertifiedBlock { results, notices: Vec::new(), envelopes, proof });
    }

    pub(crate) fn certify(&self, checkpoint: Checkpoint, signers: usize) -> CheckpointProof {
        let signers = (0..signers as u16).map(ValidatorId);
        let digest = self.committee.digest(checkpoint.statement());
        let sign = |signer| development::validator_keys(signer).voting.sign(&digest);
        let signature = bls::Signature::sum(&Vec::from_iter(signers.clone().map(sign))).unwrap();
        let quorum = Aggregate { signers: signers.collect(), signature };
        CheckpointProof { links: Vec::new(), certificate: StateCertificate { checkpoint, quorum } }
    }

    pub(crate) fn result(&self, id: Digest) -> Option<CertifiedResult> {
        let block =
            self.blocks.iter().find(|block| block.results.iter().any(|r| r.envelope == id))?;
        let path = tallyrun_protocol::results_tree(&block.results, &[]).path(0);
        Some(CertifiedResult { result: block.results[0].clone(), path, proof: block.proof.clone() })
    }

    pub(crate) fn account(&self, id: AccountId) -> CertifiedAccount {
        let proof = self.blocks.last().unwrap().proof.clone();
        CertifiedAccount { state: self.state.prove(id), proof }
    }
}
