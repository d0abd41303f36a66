//! A file's text on its way to the CSV parser, with what that parser does not tell.

use std::io::{self, Read};

/// A quote that is never closed would otherwise take the rest of the file into memory.
const LONGEST_ROW_BYTES: usize = 4 << 20;

/// It ends every line with `\n` alone, so that the parser's count of lines is right.
pub(super) struct Lines<R> {
    text: R,
    last_byte: u8,
    is_in_quotes: bool,
    row_bytes: usize,
    /// The parser has asked for more than there is, which it does for a row only if that has no line end.
    pub is_exhausted: bool,
}

impl<R> Lines<R> {
    pub(super) fn new(text: R) -> Self {
        Self { text, last_byte: 0, is_in_quotes: false, row_bytes: 0, is_exhausted: false }
    }

    pub(super) fn begin_row(&mut self) {
        self.row_bytes = 0;
    }

    pub(super) fn stops_within_a_cell(&self) -> bool {
        self.is_exhausted && (self.is_in_quotes || self.last_byte != b'"')
    }
}

impl<R: Read> Read for Lines<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.row_bytes > LONGEST_ROW_BYTES {
            return Err(io::Error::other(
                "a row has over 4 MiB; look for a quote that is not closed",
            ));
        }
        let mut kept = 0;
        while kept == 0 && !self.is_exhausted {
            let count = self.text.read(buffer)?;
            self.is_exhausted = count == 0;
            for place in 0..count {
                let byte = buffer[place];
                if (self.last_byte, byte) != (b'\r', b'\n') {
                    buffer[kept] = if byte == b'\r' { b'\n' } else { byte };
                    kept += 1;
                }
                self.is_in_quotes ^= byte == b'"';
                self.last_byte = byte;
            }
        }
        self.row_bytes += kept;
        Ok(kept)
    }
}

/// By the header, which is the first line with a letter. Tabs may also pad the cells between other separators.
pub(super) fn separator(start: &[u8]) -> u8 {
    let mut lines = start.split(|byte| b"\r\n".contains(byte));
    let header = lines.find(|line| line.iter().any(u8::is_ascii_alphabetic)).unwrap_or_default();
    let unquoted = || header.split(|&byte| byte == b'"').step_by(2).flatten();
    match b",;\t".map(|wanted| unquoted().filter(|&&byte| byte == wanted).count()) {
        [commas, semicolons, _] if semicolons > commas => b';',
        [0, 0, (1..)] => b'\t',
        _ => b',',
    }
}
