//! The process around a validator: its clock, its signals, and how its threads end.

pub mod clock;
pub mod fair_queue;
pub mod health_log;
pub mod process;
pub mod published;
pub mod stop;
