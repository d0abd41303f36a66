//! One validator on a stage, with the test playing the others. Signatures are real.

mod clock;
mod closing;
mod election;
mod endorsing;
mod history;
mod lanes;
mod leaders;
mod limits;
mod memory;
mod rules;
mod shipped;
mod stage;
mod turn;
