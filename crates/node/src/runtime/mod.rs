//! What all threads build on: the clock, a fair queue, values that one publishes, and how they end.

pub(crate) mod clock;
pub(crate) mod fair_queue;
pub(crate) mod health_log;
pub(crate) mod published;
pub(crate) mod stop;
