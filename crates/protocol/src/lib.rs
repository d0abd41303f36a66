//! What validators and clients say to each other.
