//! The process around a validator: its clock, its signals, and how its threads end.

pub(crate) mod clock;
pub(crate) mod fair_queue;
pub(crate) mod health_log;
pub(crate) mod process;
pub(crate) mod published;
pub(crate) mod stop;
