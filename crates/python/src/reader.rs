//! Makes Python's objects from canonical bytes, by a description that `_codec.py` derives from type hints.

use pyo3::{
    IntoPyObjectExt,
    prelude::*,
    types::{PyBytes, PyDict, PyInt, PyTuple},
};

pyo3::import_exception!(tallyrun.errors, MalformedError);

/// Bytes, and how far they have been read.
#[pyclass(get_all, set_all)]
pub(crate) struct Source {
    data: Py<PyBytes>,
    at: usize,
    end: usize,
}

#[pymethods]
impl Source {
    #[new]
    fn new(data: Bound<'_, PyBytes>) -> Self {
        Self { at: 0, end: data.as_bytes().len(), data: data.unbind() }
    }

    /// That of a list which may have at `most` so many items.
    fn count(source: &Bound<'_, Self>, most: usize) -> PyResult<usize> {
        Cursor::with(source, |cursor| cursor.count(most))
    }
}

/// How one type is read.
#[pyclass(frozen)]
pub(crate) enum Reader {
    Byte(),
    Unsigned(u32),
    Signed(),
    Wide(),
    Array(usize),
    Bytes(),
    Text(),
    /// One of these values, by its number.
    Choice(Py<PyTuple>),
    /// A list of them, a byte each.
    Choices(Py<PyTuple>),
    List(Py<Reader>),
    /// One of these readers, by its number.
    Union(Py<PyTuple>),
    Sized(Py<Reader>),
    /// What to call with the values of these readers.
    Struct(Py<PyAny>, Py<PyTuple>),
    /// What to call with the source.
    Custom(Py<PyAny>),
}

#[pymethods]
impl Reader {
    fn read<'py>(&self, source: &Bound<'py, Source>) -> PyResult<Bound<'py, PyAny>> {
        Cursor::with(source, |cursor| cursor.read(self))
    }
}

struct Cursor<'a, 'py> {
    source: &'a Bound<'py, Source>,
    /// Up to the source's end.
    data: &'a [u8],
    at: usize,
}

impl<'a, 'py> Cursor<'a, 'py> {
    fn with<T>(
        source: &Bound<'py, Source>,
        work: impl FnOnce(&mut Cursor<'_, 'py>) -> PyResult<T>,
    ) -> PyResult<T> {
        let (data, at, end) = {
            let Source { data, at, end } = &*source.try_borrow()?;
            (data.bind(source.py()).clone(), *at, *end)
        };
        let data = data.as_bytes();
        let mut cursor = Cursor { source, data: &data[..end.min(data.len())], at };
        let value = work(&mut cursor)?;
        source.try_borrow_mut()?.at = cursor.at;
        Ok(value)
    }

    fn read(&mut self, reader: &Reader) -> PyResult<Bound<'py, PyAny>> {
        let py = self.source.py();
        match reader {
            Reader::Byte() => self.take(1)?[0].into_bound_py_any(py),
            Reader::Unsigned(bits) => (self.varint(*bits)? as u64).into_bound_py_any(py),
            Reader::Signed() => {
                let zigzag = self.varint(128)?;
                ((zigzag >> 1) as i128 ^ -((zigzag & 1) as i128)).into_bound_py_any(py)
            }
            Reader::Wide() => {
                let signed = PyDict::from_sequence(&[("signed", true)].into_bound_py_any(py)?)?;
                let bytes = (self.take(32)?, "little");
                py.get_type::<PyInt>().call_method("from_bytes", bytes, Some(&signed))
            }
            Reader::Array(length) => self.take(*length)?.into_bound_py_any(py),
            Reader::Bytes() => self.bytes()?.into_bound_py_any(py),
            Reader::Text() => str::from_utf8(self.bytes()?)
                .map_err(|_| MalformedError::new_err("a string is not UTF-8"))?
                .into_bound_py_any(py),
            Reader::Choice(values) => variant(values.bind(py), self.number()?),
            Reader::Choices(values) => {
                let chosen = self.bytes()?.iter().map(|&it| variant(values.bind(py), it.into()));
                Ok(tuple(py, chosen)?.into_any())
            }
            Reader::List(item) => {
                let items = (0..self.count(usize::MAX)?).map(|_| self.read(item.get()));
                Ok(tuple(py, items)?.into_any())
            }
            Reader::Union(readers) => {
                let reader = variant(readers.bind(py), self.number()?)?;
                self.read(reader.cast::<Reader>()?.get())
            }
            Reader::Sized(inner) => {
                let (length, start) = (self.number()?, self.at);
                let value = self.read(inner.get())?;
                if self.at.checked_sub(start) != Some(length) {
                    return Err(MalformedError::new_err("a value is not as long as it says"));
                }
                Ok(value)
            }
            Reader::Struct(make, fields) => {
                let fields = fields.bind(py).iter_borrowed();
                let values = fields.map(|field| self.read(field.cast::<Reader>()?.get()));
                make.bind(py).call1(tuple(py, values)?)
            }
            Reader::Custom(read) => {
                self.source.try_borrow_mut()?.at = self.at;
                let value = read.bind(py).call1((self.source,))?;
                self.at = self.source.try_borrow()?.at;
                Ok(value)
            }
        }
    }

    fn rest(&self) -> &'a [u8] {
        self.data.get(self.at..).unwrap_or_default()
    }

    fn take(&mut self, count: usize) -> PyResult<&'a [u8]> {
        let taken = self.rest().get(..count).ok_or_else(|| {
            MalformedError::new_err("the bytes end too soon, or a part of them is too long")
        })?;
        self.at += count;
        Ok(taken)
    }

    fn bytes(&mut self) -> PyResult<&'a [u8]> {
        let length = self.number()?;
        self.take(length)
    }

    /// A list's items take at least a byte each.
    fn count(&mut self, most: usize) -> PyResult<usize> {
        let count = self.number()?;
        if count > most.min(self.rest().len()) {
            return Err(MalformedError::new_err("a list has more items than it can"));
        }
        Ok(count)
    }

    fn number(&mut self) -> PyResult<usize> {
        Ok(self.varint(usize::BITS)? as usize)
    }

    fn varint(&mut self, bits: u32) -> PyResult<u128> {
        let mut value = 0;
        for (shift, &byte) in (0..bits).step_by(7).zip(self.rest()) {
            let part = u128::from(byte & 0x7f);
            if part.unbounded_shr(bits - shift) != 0 || (shift > 0 && byte == 0) {
                break;
            }
            value |= part << shift;
            self.at += 1;
            if byte < 0x80 {
                return Ok(value);
            }
        }
        Err(MalformedError::new_err("an integer is cut short, padded or too large"))
    }
}

fn variant<'py>(all: &Bound<'py, PyTuple>, number: usize) -> PyResult<Bound<'py, PyAny>> {
    if number >= all.len() {
        let message = format!("variant {number} is unknown to this version of the SDK");
        return Err(MalformedError::new_err(message));
    }
    all.get_item(number)
}

fn tuple<'py>(
    py: Python<'py>,
    items: impl Iterator<Item = PyResult<Bound<'py, PyAny>>>,
) -> PyResult<Bound<'py, PyTuple>> {
    PyTuple::new(py, items.collect::<PyResult<Vec<_>>>()?)
}
