//! The one way in which files that people write become text.

use std::{fs, io, path::Path};

/// Reads UTF-8, or whatever a byte order mark announces: Windows PowerShell saves UTF-16.
pub fn decode(bytes: &[u8]) -> io::Result<String> {
    let (text, _, is_malformed) = encoding_rs::UTF_8.decode(bytes);
    // UTF-16 without its mark passes for UTF-8 full of zeros.
    let is_wrong = |c| c == '\0' || (is_malformed && c == char::REPLACEMENT_CHARACTER);
    if let Some(index) = text.lines().position(|line| line.contains(is_wrong)) {
        let cause = format!("line {} is not UTF-8 text; save the file as UTF-8", index + 1);
        return Err(io::Error::new(io::ErrorKind::InvalidData, cause));
    }
    Ok(text.into_owned())
}

pub fn read(path: &Path) -> io::Result<String> {
    decode(&fs::read(path)?)
}

#[cfg(test)]
mod tests {
    use super::decode;

    #[test]
    fn a_byte_order_mark_selects_the_encoding_and_is_dropped() {
        let units = || "\u{feff}é\r\n".encode_utf16();
        let little: Vec<u8> = units().flat_map(u16::to_le_bytes).collect();
        let big: Vec<u8> = units().flat_map(u16::to_be_bytes).collect();
        for bytes in ["é\r\n".as_bytes(), "\u{feff}é\r\n".as_bytes(), &little, &big] {
            assert_eq!(decode(bytes).unwrap(), "é\r\n");
        }
    }

    #[test]
    fn another_encoding_is_refused_with_its_line() {
        assert!(decode(b"a\ncaf\xe9").unwrap_err().to_string().starts_with("line 2 is not UTF-8"));
        assert!(decode(b"a\0b\0").unwrap_err().to_string().starts_with("line 1 is not UTF-8"));
    }
}
