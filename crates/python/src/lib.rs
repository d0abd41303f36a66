//! The native half of the Python SDK in `sdk/python`: the module `tallyrun._native`.

#![cfg(feature = "extension")]

mod reader;

#[pyo3::pymodule]
mod _native {
    use pyo3::prelude::*;
    use tallyrun_bridge::{Event, Form};

    #[pymodule_export]
    use crate::reader::{Reader, Source};

    /// One can check a long block while the other keeps deadlines.
    const THREADS: usize = 2;

    #[pyclass(frozen)]
    struct Bridge(tallyrun_bridge::Bridge);

    #[pymethods]
    impl Bridge {
        #[new]
        fn new() -> Self {
            Self(tallyrun_bridge::Bridge::new(Form::Canonical, THREADS))
        }

        /// For a request that takes microseconds, which is less than getting the GIL back may.
        fn call(&self, request: &str) -> Vec<u8> {
            self.0.call(request.as_bytes())
        }

        fn call_without_gil(&self, python: Python<'_>, request: &str) -> Vec<u8> {
            python.detach(|| self.call(request))
        }

        fn next_events(&self, python: Python<'_>) -> Vec<(i64, Vec<u8>, Vec<u8>)> {
            let events = python.detach(|| self.0.next_events(usize::MAX)).into_iter();
            events.map(|Event { listener, json, bytes }| (listener, json, bytes)).collect()
        }

        fn close(&self) {
            self.0.close();
        }
    }
}
